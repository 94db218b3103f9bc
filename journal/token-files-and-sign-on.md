# Valid users were refused, and a limited token learned names

**Found by** independent, model-run tests.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With single sign-on, a node of `node add` could not start | `proxy.tokens` was not among the copied files | Every token and key file that the configuration names without a directory is copied | `added_node_gets_the_token_files_that_the_configuration_names` |
| With `limited_tokens_path` set, `tokens issue` printed a token that no node accepted | The command wrote the default file | It reads each node's configuration | The same |
| A user whose subject is `f:ldap:alice` got 401 | The Basic credentials were split at the first colon | Each colon is tried, because a token may have colons too | `user_name_and_token_may_contain_colons` |
| `GET /v1/metrics` gave a limited token the names in `supersedes` and `population` | The annotations were copied whole | Names outside of the scope are omitted | `annotations_name_no_metric_outside_of_the_scope` |

**Cost.** None.
