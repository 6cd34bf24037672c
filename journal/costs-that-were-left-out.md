# Costs that the bill left out

## A NAT gateway

A function in a VPC reaches S3 through a NAT gateway unless its subnets have a gateway endpoint. At $0.045 a GB, the 30 TB that a sort of 10 TB moves cost about $1,400 beside a bill of $5.50 (reasoned).

| option | verdict |
| --- | --- |
| Warn | A scheduled job's warning is read after the money is spent. |
| Read the subnets' routes | Reasoned, not built. Every user would need EC2's rights, and an interface endpoint or a transit gateway would still be misjudged. |
| A flag on `sort` | Each analyst would have to know the network, and each script would carry the flag for ever. |
| **Refuse, until a `deploy` records that this VPC has an endpoint** | Chosen. Whoever changes the function answers once. The record names the VPC, so a move asks again. |

## The intermediates' storage

It grows with bytes times seconds: about 2 cents for 10 TB of random records, but with the square of the input on a fixed quota.
Objects' sizes are already in the table of attempts, so the leading driver books their sum each second, and no request or record is added.
The bill and the forecast are within 15% of the simulator's own count (`crates/sim/tests/storage.rs`).

Time with no driver is left out. To count it, a resume could be refused under `--max-cost` for the days that it waited, when resuming is what ends that cost. `status` gives its price.
