# A replaced URL still received new events

**Found by** an independent tester (a model).

**Symptom.** For up to a second after `webhook add --replace` had returned, events went to the old URL.

**Cause.** Each gateway thread uses its copy of the webhooks for that long.

**Fix.** A replacement or a removal returns only once those copies have expired. A read for each batch was rejected: thousands of ranges would send them all to the first one.

**Limit.** A thread that gets no answer from the first range keeps delivering to the URL that it knows.

**Test.** `test_replaced_url_gets_no_later_event`.
