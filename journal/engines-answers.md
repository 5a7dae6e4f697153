# Saving what the model generates

With SmolLM2-135M on two vLLM servers, a fleet computed 3.4 times the prompt tokens that one sticky server did in chat. The connector saved only prompts, so
each turn recomputed the last answer, and the part of a chunk before it.

## What each choice gains

Prompt tokens computed, over those of the sticky server (1,355 in chat and 3,599 for agents). [The results](results/python-and-engines.md#conversations-on-a-fleet)
give the method. A calculation from the requests' tokens gave each measured count exactly, so the other rows were only calculated.

| Saved | Chunk | Chat | Agents | Chunks stored | |
|---|--:|--:|--:|--:|---|
| Prompts | 256 | 3.36 | 1.61 | 26 | Measured |
| Prompts | 64 | 2.75 | 1.15 | 110 | Calculated |
| Prompts and answers | 256 | 1.66 | 1.54 | 32 | Measured. The default. |
| Prompts and answers | 128 | 1.38 | 1.26 | 68 | Measured |
| Prompts and answers | 64 | 1.09 | 1.08 | 134 | Calculated |

Answers halve the work in chat for 23% more chunks, most of which are the last answers of conversations. Halving the chunk saves another 17%, for twice the Puts and
lookups. That is 32 tokens a turn in chat and 64 for agents, or under 2 ms for Llama-3-8B on an H200. A metadata server takes only about 310 of that model's chunks a
second, so the default stays at 256. It should be 64 once a run of chunks costs the metadata servers about what one object does.

## Which tokens are final

| Rule | Verdict |
|---|---|
| All that the step computes | Wrong. A step computes drafts that are then rejected. |
| Only at the end of the request | A window's blocks are gone by then, and a preempted request could not load its own answer. |
| What the step computes, up to the request's last token | vLLM's rule for its own cache. A draft joins those tokens only once it is accepted. |
| That, and at the end all but the very last token | Chosen. |

The last rule is needed under asynchronous scheduling and speculation, where a step is planned before the tokens that it completes a chunk with are known. vLLM turns asynchronous
scheduling off on a CPU, so no test had ever run it, though it is the default on a GPU. It does run on a CPU, and the tests now keep it on for some servers.

A save at the end may go out in a step that computes nothing. Several workers publish only what all of them have finished, by the step's number, so such a step now has a number too.

## Windows and recurrent states

A hit must end where the pool has the window. Nobody knows which chunk of an answer is its last, and by the end vLLM has freed the window's oldest blocks.

| Option | Verdict |
|---|---|
| Hold the last chunk's window until the next chunk or the end | The least room in the pool. But a preemption would no longer free all of a request's blocks. Not built. |
| Save the window at each chunk of the answer | Chosen. Windows overlap, so each chunk is stored once. For Gemma 3 an answer takes six times the room of a prompt of its length. |

vLLM offers a recurrent state only at the boundaries that it retains, and under speculation a state's block depends on how many drafts were accepted. We had no way to
show those right, so such a model still saves only prompts.
