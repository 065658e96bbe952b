# The key of TLS session tickets was never replaced

**Found by** a review (a model) of the code.

**Symptom.** One key encrypted every session ticket until the next SIGHUP or restart. Whoever read it from a gateway's memory could
decrypt all recorded TLS 1.2 sessions of that time.

**Cause.** OpenSSL draws the key when it creates a context.

**Fix.** After a day, the context is replaced by one with the same certificates. Setting a new key in the shared context would race with other
threads, and reading the files again would apply a half-finished change of certificates.

**Cost.** Once a day, each client's next handshake is a full one, as after SIGHUP.

**Test.** `TlsLimitsTest.TicketKeyIsReplacedAfterItsLifetime`.
