# Connections without credentials filled the S3 port

**Found by** reading the code after [the same bug of the monitoring port](idle-connections-block-health.md), and reproduced on real processes.

**Symptom.** While `max_connections` silent connections, or ones with unsigned requests, were open, each new client got 503. With 256 more it got no response.

**Cause.** A connection kept its slot for 120 s, and any request renewed that.

**Fix.** A request on a connection above the limit takes the slot of the oldest connection that has had no valid signature. Among the 256 connections above the limit, a new one closes the oldest.

The first version left the admitted connection with the idle timeout of a refused one, 2 s, as an independent tester (a model) of the fix showed.

**Rejected.** Evicting when a connection is accepted would, in a burst of reconnections, always close the TLS handshake that is about to finish. A shorter idle
timeout only raises the rate that fills the port. A limit per address would refuse a proxy.

**Cost.** At the limit, a client that has connected but sent nothing yet may find its connection closed.

**Test.** `test_only_connections_with_credentials_fill_the_port`.
