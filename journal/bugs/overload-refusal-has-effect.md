# A change of a bucket took effect although its 503 named overload

**Found by** an independent tester (a model), in 0.4.0: 17 and 18 of 90 changes, beside 3,400 readers.

**Cause.** An error after the commit became `kUnknownOutcome`, but quoted the refusal of the later step. The message is a client's only means to tell that a 503 has had no effect. Five functions quoted errors in that way.

**Fix.** `S3Request::send_error`, which all errors pass, says "busy" instead in the message of any unknown outcome. Omitting the quoted text in each function would have hidden the cause, and missed the next such function.
A header would be a cleaner signal, but programs follow the documented message.

**Test.** `OnlyARefusalWithoutAnEffectNamesOverload`.
