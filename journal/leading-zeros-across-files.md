# `007` in one file and `7` in another were two clients

**Found by** a model-run reading of the history.

**Symptom.** `submit` refused the two notations within one file, but gave them two secrets across files, so one client counted twice toward the threshold.

**Cause.** The secret derives from the ID's text. The [earlier fix](client-ids-rewritten-as-numbers.md) looks up one other notation, but an integer has any number of paddings.

**Fix.** The secret derives from the ID without its leading zeros. That starts with the store's next epoch, because a changed secret within one would itself be a second client.

**Tests.** `integer_id_in_two_notations_sends_one_share`.

**Cost.** Clients that really are named `7` and `007` count as one.
