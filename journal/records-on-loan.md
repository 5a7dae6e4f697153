# A node's records borrow its memory

**Problem.** A node with 96 GB could list 3.1 million replicas on its drives, in 1% of that memory. The aim is 30 TB of chunks of 224 KiB. As plain objects that limit is 0.7 TB.
The guess was that runs would be enough. They are not: sixteen such chunks make a piece of 896 KiB, so 30 TB is 33 million replicas, each with a list of 512 bytes.

| Option | Memory for 30 TB | |
|---|--:|---|
| Runs of 64 | 20 GB | A group has sixteen chunks, and the list still has 32 bytes for each key. |
| Lists only in the catalogue | 10 GB | Inventories and questions about a key would wait for the drive. Not built; it is the next step if this cost matters. |
| A larger share beside `--memory` | 31 GB | Every node would need that much more, whatever it stores. |
| **Records beyond the old share take the memory tier's place** | 29 GB | Chosen. Only a node that has so many pays. |

These figures are calculated. The table takes 2 MiB of free memory at a time, and gives its pages back to the kernel. To eviction that is memory in use. It lends three eighths at most.

**Measured** at a 32nd of the size, by filling a real `ReplicaTable` and arena of 3 GB with such runs, with no drive behind it:

| Listed | Replicas | Resident | Left for payload |
|--:|--:|--:|--:|
| 0 | 0 | 3.01 GB | 3.00 GB |
| 0.94 TB, which stands for 30 | 1.02 million | 2.99 GB | 2.09 GB |
| 1.14 TB, the limit, which stands for 35 | 1.24 million | 2.97 GB | 1.88 GB |

How long a node with 33 million rows takes to start has not been measured. While it reads its catalogue, it needs the records' memory before it has lent any.
Chunks that are published singly have a record each, and the limit is then 26 TB.
