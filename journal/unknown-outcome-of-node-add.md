# `node add` could not be repeated

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The metadata group lost its majority during `node add`, and committed the entry later. The node never reached `cluster.json` or the relays, and a second `node add` created another node.

**Cause.** The command recorded the URLs only after a successful response, and kept no record of the attempt.

**Fix.** `node-N/pending-member.json` exists from before the request until the URLs are recorded. A `node add` with the same host, zone and role completes that node.
A test of this fix found that a repeat ignored a higher `--base-port`, and called a refusal an unknown outcome. Both now get their own error.

**Test.** `repeated_node_add_completes_an_addition_that_was_not_recorded`.

**Cost.** One temporary file.
