# Behind HAProxy, an abandoned copy replaced a later PUT

**Found by** an independent tester (a model) of the connectors. A client timed out on CopyObject, closed, and wrote or deleted the
destination 1.1 s later. The copy committed afterwards in 4 of 4 trials, also without any fault.

**Cause.** By default HAProxy keeps the gateway's connection open after the client's close, which is the gateway's only sign that a
client has given up. The manual named two options and left the rest to defaults, and the tests had their own copy of the configuration.

**Fix.** The manual has a whole configuration with `option abortonclose`, in `defaults` because HAProxy's issue 2344 reports that some
versions ignore it in a backend. `tests/support/proxy.py` reads both proxies' configurations from the manual. The tester's script then showed 0 of 4.

**Test.** `test_abandoned_copy_does_not_execute` in `tests/fault/test_proxy_faults.py`. It fails without the option.
