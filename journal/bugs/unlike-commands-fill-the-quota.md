# Many unlike commands for one job fill the quota with drivers (open)

- **Found by:** an independent tester (a model). 0.7 has it too.
- **How it showed:** 22 sorts of one job began together on a quota of 16, each with another `--patience`. Nothing had committed after 130 s.
- **Cause:** Each command that asks for something else keeps a driver of its own, and those leave the workers no slot.
- **Fix:** None was tried.
- **Test:** `many_unlike_commands_for_one_job_leave_room_for_its_workers` is expected to fail.
