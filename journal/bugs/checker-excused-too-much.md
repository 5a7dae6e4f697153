# The fault checker excused too much

Fixed in 0.6.0. Three changes of 0.5.0 (613bf779, 6de6e7af, 4660a828) each excused one failed run, and more besides. Made-up histories showed what.

| History | Why it passed | Now |
|---|---|---|
| A Put is refused for a key that was never stored, was removed, or lost a piece ten minutes ago | Any two faults around a rebuild excused a refusal | The key must hold something, and the loss be recent |
| An object misses after its gracefully stopped node is back | After a rebuild, any fault since the Put counted as a loss | Only a node that went out before the rebuild ended counts, if it came back empty or is still out. Later losses are logged. |
| A plain miss, beside a node that starts on a lagging drive and a paused one | Nodes that were away excused any failed read | They excuse "unavailable" and a timeout, as the promises say. A miss needs losses. |

Eight histories that the checker must allow said "miss" of an object whose nodes were away, and now say "unavailable". So that the forbidden histories are not rejected for that reason alone, each is also tried with "unavailable".

Four real histories of 4660a828, with 134,000 calls and one rebuild, got the same verdict and the same counts of excuses before and after.
