# Seven bills that missed by over 5%

**Found by** the checker's `resume-keeps-the-cost-limit`, and six of 2,000 billed histories at 2133117a. I expected the cause of
[the used-up cost limit](../after-an-outage.md), and none had it. Setting each row of the bill beside its worker's true life showed these:

| where | cause | fix |
| --- | --- | --- |
| the checker: 108 to 111% (measured) | A killed driver's session listed invocations that it had not sent. Each was billed for half a renewal. | One that leaves no trace is not billed. It keeps its slot and its allowance. |
| 7100001867 | Two workers were frozen before their first records, so the clean-up had none to delete. They thawed and ran for 75 s more. | A worker whose first record is late looks whether its job has ended. |
| 7100001124 | Five workers were killed and their replies swallowed. None had been given up yet, so each was taken for certainly frozen. | The share of finished workers that never replied says how many such deaths to expect. |
| 7100000019, 7100000291, 7100001086, 7100001275 | Four or five workers were still frozen when `sort` returned, and none had thawed before. | None. They correct the bill when they end. |

In those four the driver has seen exactly what it sees when workers vanish, which must not be billed. It could wait for them, but that holds every command with a
vanished worker for a minute, to correct a twentieth of a bill that says that it is estimated. Adding 2% to such bills would hide the miss and make others less true. Neither was built.

The checker's scenario failed 3 of 10 seeds, and now passes those ten. The six histories pass too, but that proves little, since any change of timing draws other faults.
Three of 800 new ones miss, by 5 to 9% of the GB-seconds. I did not trace them.

Changes of timing then brought out two more (simulated):

| how it showed | cause | fix |
| --- | --- | --- |
| `status` gave 85% for good | A worker was frozen after its last record, beyond the end of its job. | Its row notes that it owed a reply. If such rows are under half as many as the workers that later tell of freezes, each is billed for their mean. This is a guess, and is wrong if a lone reply was swallowed. |
| 94% of the reads | The commit's run adopted replaced workers as strays, and the session dropped what their deleted records had said. Then the driver died. | A row remembers that its record was deleted. |
