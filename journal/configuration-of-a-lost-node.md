# `recover --lost-node` kept the lost nodes' configurations

**Found by** a review of the code.

**Symptom.** The lost nodes kept their `config.toml` in the cluster directory. `up` starts every node that has one, although a [lost majority](returning-majority.md) must never run again, and the rotation commands give it new secrets.

**Cause.** Only `node remove` renamed the file.

**Fix.** Both commands rename it to `config.toml.removed`.

**Test.** `recover_removes_only_the_urls_of_the_lost_nodes`.

**Cost.** None.

**Limit.** If every collector is lost, one keeps its file, because `node add` copies it. A second `recover` after that command renames it.
