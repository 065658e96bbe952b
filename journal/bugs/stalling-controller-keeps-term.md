# A controller that stalled repeatedly kept its term

**Found** by an independent tester (a model) of version 0.3.0.

**Symptom.** The active controller of three ran for 50 ms of every 1.9 s, and a range's owner was paused. An append waited 11.4 to 11.5 s, although both standbys were healthy. With a controller that stayed paused it waited 4 s.

**Cause.** The controller's timeouts advance by at most 200 ms per tick, so 1.2 s took six stalls. One renewal per stall reset the standbys' count of unchanged polls.

**Fix.** A standby [probes](../link-failure-detector.md) the active controller once a renewal is late. While that link is failed, a renewal takes back only one poll of the count, not all.
A controller that renews on time therefore keeps its term although a standby cannot reach it, and so does one whose renewals are late because etcd is slow.

**Test.** `StallingControllerTest`, with stalls of 0.5 to 1.85 s.
