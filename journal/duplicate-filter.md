# Filtering duplicates by their bytes

## Problem

Nine copies in ten are duplicates. They must stay out of the log, must not be acknowledged before their first copy
is durable, and must cost almost nothing. A forged copy of a counted report must still be refused.

## Options

| Option | Cost of a duplicate | Trouble |
|---|---|---|
| Look the band up in the state machine, plus a table of pending sequence numbers | Two dependent cache misses, and a lock shared with applying | Without a MAC check it acknowledges a forgery that has a counted sequence number. With one it adds about 77 ns (key derivation and SipHash, from the profile). The pending table must be discarded exactly at a change of leader |
| Log every copy | None in the filter | Ten times the log, and ten times the applying on three replicas |
| **A ring of recent verified reports, indexed by their MACs** | One index line and a 32-byte comparison | It forgets, so a late duplicate reaches the log |

Only the third was built. The first was ruled out by the cost of the lookup, which I measured for applying: 339 to 509 ns
a report on this machine, where a dependent load beyond 1 MiB takes 180 ns.

## Why the ring

- It is only a cache. Applying is idempotent, so a miss costs 24 bytes of log and never a wrong count.
- Equal bytes imply a valid MAC. The MAC is also a ready-made hash that nobody without a key can steer.
- A verdict of applying stays true in every later term. So the filter needs no reset when leadership changes:
  a failed proposal resolves to `retry_later`, which the filter treats as a miss.
- One entry in flight for each shard makes verdicts arrive in order, and group commit follows by itself.

In `bench ingest`, 820,931 of 8,220,724 copies reached one leader's log: a tenth, so practically no duplicate escaped.

A trap: an unused slot is all zeros, and verdict 0 is "acknowledged". A packet of 32 zero bytes would have matched it.
Slots therefore start as `retry_later`, and a test sends that packet.

## Boots

The boot count has 16 bits and wraps. Serial number arithmetic against the newest boot is the usual answer, but its order
has cycles: after two wild jumps, a forgotten boot looks new and counts again. Each band's boots are instead ordered
by their distance from the first one seen in the event. That order never changes, so the worst case is a counted refusal.

## What went wrong

**Section totals.** Bands report as soon as they hear a beacon, and on a loaded machine that beat the first bindings to the shards.
Those shakes stayed in `(unbound)` for good: one section had 10,507 where the ledger had 10,596. Moving them later would make
a total decrease. Holding reports until the bindings version named in the cluster view would still race with the view.
A shard now claims no route until it has applied any bindings, and the gateways queue meanwhile.
