# `recover --lost-node` removed the survivors' URLs

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With the collectors on port 443 or behind public names, the command emptied `collector_urls` and the relays' `gateway_urls`. The relays then refused to start.

**Cause.** A URL counted as a lost node's if it had one of that node's ports and did not derive from a member's peer address. On separate machines, all nodes have the same ports.

**Fix.** `recover` and `node remove` share one rule. A node's hosts and ports are those in its peer address, certificate and listeners. A URL is removed only if it matches a removed node and no other,
and no list is emptied. The command names the URLs that match no remaining node.

**Test.** `recover_removes_only_the_urls_of_the_lost_nodes`.

**Cost.** The operator removes a public name that the node's directory does not show.
