# A failed opt-out undid another tab's later opt-in

**Found by** a review of the code.

**Symptom.** `disable` failed on a full disk in one TypeScript client. A second client on the same store then called `enable` and recorded a value. The first client's next write
disabled the store and erased that value, without an error.

**Cause.** The [retry of a failed opt-out](typescript-opt-out.md) was unconditional, and `enable` left no trace in a store that was still enabled.

**Fix.** The state counts the calls of `enable`, and a failed opt-out remembers that count and the pending measurements. If the count has grown, the retry erases only those of them that are unsealed.
Sealed reports stay, because later reports omit their shares. If the store was unreadable at the call, the next read supplies the count: an `enable` whose order is unknown does not cancel an opt-out.
A Rust or C client is the only user of its store, so it has no such case.

**Tests.** `opt-out.test.ts`, with an `enable` after the failed call and one before it.

**Cost.** An optional field in the stored state, which earlier releases preserve but do not increment. Every `enable` writes the state.
