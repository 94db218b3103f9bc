# The verdict was healthy after the nodes' certificates had expired

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `status` said `healthy`, and a restarted node never rejoined.

**Cause.** Peers verify a certificate only in the handshake, and only a gauge read the expiry.

**Fix.** Each node reads its certificate every 5 s, and reports the critical cause `certificate_expired`.
A second model-run test showed that `node check-stop` still approved. It now refuses for every node while the verdict has that cause, since a restart needs new connections to all peers.

**Test.** `verdict_names_a_node_with_an_expired_certificate` in `crates/asterism/tests/cluster/certificate_expiry.rs`.

**Cost.** One small file read per node every 5 s.
