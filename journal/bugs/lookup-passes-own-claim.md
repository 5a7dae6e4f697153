# A waiting restore missed a Put that its own client had just begun

`test_a_restore_can_wait_for_a_put_that_is_under_way` failed once, on busy cores. A server takes lookups before new Puts, so the lookup passed the claim, and the leader knew of no writer.
A client now also waits for the keys that it is publishing itself. Another client's Put is under way only from its claim on.
