# Two drivers that were killed together were billed to their time limit

Four of the first 80 `relayed-billed` histories reported 5 to 9% too many GB-seconds (simulated). In seed 2, the leader and its standby were killed 1.7 s apart.
Two that fall silent together are taken to be cut off from the store, and so to run until their limit.

Their workers show otherwise: a record that was stored during the silence means that the store answered. Such a line is now billed as a kill, and all 80 pass.
The guess stands if no worker wrote then. An outage of OUTPUT's bucket alone passes for a kill.
