# A change needs most of the caller's addresses

[The same rule now decides reads too](one-rule-for-the-pool.md), and retired addresses count.

**The problem.** A caller names its pool only by addresses, and guessed when they led to several. With a stale first address, `clear` emptied a neighbour and exited with 0, and a Remove
was confirmed that removed nothing (`tests/bugs/stale_first_address.py`). A server with a wrong `--etcd` did the same once a node had joined it (`unreached_stranger down node`).
Earlier fixes had each refined the guess.

**The decision.** Reads go on guessing, since a wrong guess costs misses, and a refusal would cost the same. A Remove, a Clear or an order is refused unless its pool has more than half of the
addresses. `wire/canvass.h` has the rule, for clients and commands. It shipped.

## The first draft, and its counterexamples

The draft said: an address counts for a pool that answers there, or whose record lists it while no other pool answers there. We enumerated two pools at four addresses:
who answers at each, and who lists it. That is 20,736 arrangements, each with every subset of the answers.

| Fault of the draft | Arrangements | Example | Now |
|---|--:|---|---|
| Both pools have a majority | 192 | Each answers at one of three addresses, and both list the third, which is silent | Such an address counts for neither |
| The order of the answers decides | 4,736 | The neighbour answers first, and still lists an address that our server has taken over | A listing counts only once every address has answered, failed or had its time |

`tests/unit/wire/canvass_test.cc` repeats the enumeration on the real code, and finds neither. A third counterexample is `wrong_etcd_confirms_removes alone`:
a stranger has all of one address. So `meta/rivals.h` stays, though we had hoped to delete it.

## What else lost

| Option | Why |
|---|---|
| Only `kvtarn init` makes a pool, and callers give its name | Exact, but it breaks every set-up command and every client's settings. |
| Only answers count | A sound pool with two of three servers dead would take no Remove. |
| The same rule for reads and nodes, in place of `PoolChoice` | `neighbour_shuts_pool stale` and `one_name_two_hung` need a pool that has half of the addresses, or fewer, to serve. |
| A client asks only at its first Remove | One that had followed its servers to new addresses would be refused for good. |

## The cost, and the limits

- A new client asks each of its addresses for the map once. If it knows the servers by other names than they advertise, that is one more connection to each.
- If most addresses hang, a client's first Remove waits 0.5 s, and `clear` or `quota` waits 2 s for each that it asks.
- One live address beside one that has been retired no longer does. It looks just like a neighbour beside a dead pool.
- The first version compared addresses as text, and so refused a caller that knew three servers by other names while two were dead. Before a no, both lists are now resolved.
  A dead server whose name no longer resolves counts only under the address that it advertises.
- A neighbour that has most of the addresses, by answering or by listing silent ones, looks exactly like the pool that was meant.
