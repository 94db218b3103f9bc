# The configuration has a summary of the metric list

## Problem

Each session downloaded the ID of every metric in the cluster: 1.6 kB with the 200 reference metrics, 22 kB with 2,200, and 87 kB with 10,200. A client needs the list, because a
relay confirms reports that it cannot read, so the client must not seal a metric that the cluster lacks. The fix must not give a relay a way to recognize a client.

## Options

| Option | Outcome |
|---|---|
| `ETag`, or a request for the changes since a revision | The request would name the time of the client's last session |
| The client sends the digest of its application's metrics | The collector would have to sign an answer for each application version, and know each one |
| The relay cuts the list off the signed document, and the client appends its stored copy | It needs no new signature, and was the first plan. But the client cannot verify the short form without the right list, so it must download whenever verification fails. A relay could keep an old list at one client, replay that list's document to everyone, and see who does not download: a cookie for the rest of the epoch. |
| A second signed document with a digest | Correct, but relays would fetch, pin and store two documents per schedule |
| **A second signature in the same document**, over the digest and the count of retired metrics | Chosen |

Clients of 0.3 accept a document if any of its four signatures verifies, so they ignore the new one, and relays store and pin one document as before. With three or four signing keys there is no room.
A client then finds the summary unsigned and requests the list in each session.

Because the summary is signed, the client can order lists. It requests the list only if the summary is not older than its own, and refuses an answer that is older than the summary.
A relay that withholds a list from one client therefore sees that client once, among all new and returning clients, and the mark is then gone. A client without a stored list
also asks for the summary first, which costs it a request but puts it into that group.

The client stores only which of its own metrics are unlisted or retired, which is usually none. So its state does not grow with the cluster's metrics or its own.

## Result

| Metrics in the cluster | Response of 0.3.1 | First response now |
|---|---|---|
| 200 | 1,766 B | 206 B |
| 10,200 | 81,766 B | 206 B |

These are body sizes with one signing key and one schedule. Each further schedule adds 166 B. A list of up to 256 B is always included, since a second request would cost more.
A relay hashes the list once per document, not per request.

## Not done

- **The configuration in the evaluation's response.** It would save one of three requests, an estimated 12 µs of 1,257 and about 300 B per session. But the OPRF input contains the epoch, so the client
  would have to choose one before it has a signed document. That shows the relay the client's clock, and it would evaluate before it knows whether its session budget allows an upload. The 1.8 kB that this option was
  expected to save were the list.
- **Shorter HTTP headers.** `date`, `content-type` and the CORS header are about 110 B per response, or 13 B per report. RFC 9110 requires `date`, and the TypeScript client reads it.
