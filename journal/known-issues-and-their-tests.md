# The known issues of 0.11.0, and their tests

A reviewer (a model) that wrote none of those features compared [the list](../docs/reference/known-issues.md) with every expected failure, in both directions.
Rust marks one with `should_panic(expected = "known issue")`, and pytest with `known_issue`. Both fail once the issue is mended. A scenario of the checker only excuses a finding, and stays green without it.

## Lines that have no expected failure

| line | why |
| --- | --- |
| 10,000 workers can throttle OUTPUT until a live driver is replaced. | With 90 or 95% of the requests for the driver's records refused for 30 s, no driver was replaced in 18 runs (simulated). That fault refuses the standby's requests too. The true case is a job of 100 TB. |
| The bill can miss workers that end just as their driver dies. | Only the checker excuses it, in `cloud-driver-is-killed-in-the-commit`. Of 180 kills in a small job's last 6 s, the worst left 94% of the GB-seconds (simulated). That is too near the 95% that passes to fail for good. |
| After stalls the bill counts too many requests. A sort can outlast its `--patience`. | [The last check](checking-the-promises-of-0.11.0.md) found these two, and they were not traced. |
| Thousands of workers on very slow links are slower than they were. | It is a speed, which `benches/two_thousand.py` measures. |

These clauses have none either, though their lines do: a lone file on a slow server, `gen`'s repeated uploads, a later `status` that misses, a hung local worker of `gen` or `verify`, a hung worker's bill and its minute over the limit, a refused sort's retrieval fee, `cancel` of local partitions, and a location that only an earlier version was told.

## Lines that went

| line | what became of it |
| --- | --- |
| `--where` asks for the type of codes that 0.8.0 converted. | Its cause went in f4dbae2e, with its test. On that test's input 6d13babc asks for a type, and e5cedd5a gives the right row (measured). |
| `status` estimates 11% too many requests. | [Its cause is mended](bugs/a-small-write-makes-a-link-seem-fast.md), by that page's measurements. A miss of 7% remains beside killed functions, and that line says so. |
| S3 may bill a piece of an aborted upload. | S3's behaviour, now among [the costs](../docs/reference/aws.md#costs). |
| Spark 3.5 cannot open `k=/`. | Spark's, now under [partitions](../docs/reference/rows.md#partitions). |
| On MinIO an empty file is refused, and files are read back. | MinIO's, now under [input](../docs/reference/input.md#which-files-are-read) and [limits](../docs/reference/limits.md). |
| A misread repeats the last pass, and a repair reads whole old files. | The merge's design, now under [input](../docs/reference/input.md#results-that-are-already-in-order). |
| A slow link makes a job dearer. | A limit, and [the guide](../docs/guides/stopped.md#it-was-slow-or-dear) had the advice already. |

"After a resume, `passes` can leave out one" did not show after a kill at the commit, with or without partitions. It shows once the drivers' records are lost (measured), and now says so.

## The map

The tests in bold are new. `git grep` finds each by its name.

| line | expected to fail |
| --- | --- |
| README: `--unique` drops the folder `07` for a converted `7` | **`test_a_padded_folder_is_not_dropped_for_a_digit_that_was_converted_from_a_column`** |
| README: `compact --unique-by` reorders equal keys | **`test_a_compaction_that_drops_duplicates_keeps_equal_sort_keys_in_their_order`** |
| emptying OUTPUT | `a_late_manifest_does_not_hold_up_the_next_job` |
| an intermediate, a probe or an upload stays | `a_worker_that_is_killed_after_a_late_write_leaves_nothing`, `test_a_drivers_late_probe_does_not_stay`, `test_a_worker_that_is_killed_as_it_mends_a_part_leaves_no_upload` |
| a standby's record stays | `so_it_does_however_late_that_lands` |
| a killed `doctor` | `nor_does_that_outlast_a_clean_up` |
| the same bytes are called changed | `test_so_they_may_if_the_store_had_no_crc_of_them_either` |
| a column is refused late | `test_so_is_one_that_the_first_row_of_json_lacks` |
| a snapshot names the wrong order | `test_a_file_names_its_own_order_though_another_writer_has_just_added_one` |
| Spark dies in its commit | `test_a_spark_that_has_died_in_its_commit_stops_no_append_in_s3` |
| a lost reply, and then `expire` | **`test_a_delete_counts_its_rows_though_its_reply_is_lost_and_its_snapshot_expires`** |
| DuckDB and a table with no row | `test_duckdb_opens_a_table_that_has_had_no_rows_yet` |
| an ordered category | `test_a_category_keeps_its_order` |
| JSON lacks a key | **`test_a_week_of_json_that_lacks_a_named_column_is_told_a_way_on`** |
| a column that is left with nulls | **`test_a_column_that_an_option_left_with_only_nulls_merges_with_any_type`** |
| lines such as `,,"` | `such_a_file_stops_its_job_within_the_patience` |
| very many duplicates | `nor_do_those_whose_cuts_do_not_fit_a_worker` |
| workers that are ten times slower | `it_leaves_time_to_workers_of_any_speed` |
| a refused sort's clean-up | `nor_from_one_that_begins_while_the_deletion_is_held_up` |
| slow servers and stalls | **`a_small_job_loses_little_to_stalls_or_to_an_overloaded_server`** |
| a joined file on a slow server | **`test_a_joined_file_on_a_very_slow_server_does_not_stop_its_job`** |
| a dead worker's idle slot | `a_planned_handover_leaves_no_slot_idle_for_two_seconds_while_workers_die` |
| drivers that die every few seconds | `a_job_that_nobody_watches_gets_on_under_such_drivers` |
| a `cancel` that races the start | `status_calls_it_cancelled_until_then` |
| `cancel` refuses | `test_a_job_under_unique_that_lacks_a_part_and_its_cuts_can_be_cancelled`, `test_a_job_that_lacks_a_part_can_be_cancelled_without_its_scratch_bucket` |
| the laptop lists | `workers_list_an_input_that_is_not_the_jobs_for_verify` |
| listing a small server | `many_connections_list_a_small_server_about_as_soon_as_one` |
| a full quota | `by_default_a_quota_that_stays_full_ends_the_run_with_the_patience` |
| the `--memory` that an error names | `the_first_memory_that_is_asked_for_covers_input_that_has_not_been_read` |
| `gen` and `verify` wait | `without_records_a_cell_whose_workers_all_vanish_ends_the_run_with_the_patience` |
| a change of network, or an outage | `an_invocation_that_went_into_a_dead_connection_is_made_again`, **`a_sort_outlasts_an_outage_that_ends_two_seconds_before_its_patience`** |
| a file is read back | **`test_a_resume_has_the_store_check_a_large_file_that_has_no_receipt`** |
| the intermediates' store fails | `so_they_do_if_it_is_one_of_the_intermediates_alone` |
| the bill misses early deaths | `unwatched_workers_that_die_before_their_first_records_are_billed` |
| an estimate beside running, frozen or killed functions | `a_live_status_is_true_of_the_gb_seconds`, `the_bill_of_a_sort_that_leaves_frozen_workers_is_true`, `unwatched_workers_that_are_frozen_until_their_time_limit_are_billed_for_that_time`, `the_bill_of_a_tiny_job_whose_driver_is_killed_is_true` |
| a frozen or killed driver's bill | `drivers_that_are_frozen_until_their_time_limit_are_billed_for_that_time`, `a_driver_that_dies_before_its_first_record_is_billed` |
| commands that join no job | `drivers_that_are_stopped_before_any_job_has_begun_are_billed`, `a_resume_that_is_killed_before_its_first_write_makes_the_bill_an_estimate` |
| the sample's retrieval fee | `verifys_sample_of_cold_input_is_billed` |
| `passes` | **`test_a_pass_that_joined_pieces_is_counted_though_its_drivers_records_are_lost`** |
| a tight limit | `a_small_job_ends_under_a_limit_that_is_a_tenth_above_its_cost`, `test_so_do_those_that_begin_late_in_a_long_file` |
| refused tries | `any_number_of_refused_tries_keep_to_it`, `test_resumes_that_the_cost_limit_refuses_do_not_pass_it` |
| unsent invocations | `invocations_that_never_left_a_killed_driver_do_not_hold_up_the_next` |
| a frozen function passes the limit | `frozen_workers_keep_to_the_cost_limit`, `so_it_does_whichever_of_them_are` |
| lost workers hold slots | `lost_workers_hold_no_slots_under_a_limit_below_the_quota` |
| more than `--workers` | `workers_that_are_frozen_for_minutes_count_against_the_limit`, `workers_that_have_no_record_yet_count_against_the_next_drivers_limit`, `invocations_that_are_run_twice_keep_to_the_limit_on_workers`, `without_records_a_probe_keeps_to_the_limit_on_workers` |
| two `deploy`s | `test_a_policy_that_is_held_up_on_its_way_undoes_no_other`, `test_tags_that_are_held_up_on_their_way_undo_no_others` |
| a change to `--role` | `test_a_change_to_a_given_role_leaves_the_workers_own_no_right_that_it_withdraws` |
| a dry run's location | `test_a_later_policy_for_a_given_role_has_the_location_of_a_dry_run` |
| the stand-in's two | `a_folder_of_another_fleet_is_not_served_if_an_earlier_version_wrote_both`, `nor_is_it_if_the_store_has_had_no_write_since` |

## Expected failures whose line is a limit

The first four can end in a wrong result or a lost part. Each needs a store or another writer that breaks what [the promises](../docs/concepts/promises.md#where-the-promises-end) assume.

| limit | expected to fail |
| --- | --- |
| a part is lost during the commit | `a_manifest_that_is_held_up_lists_no_part_that_is_lost_meanwhile` |
| damage after a part's last check | `a_receipt_does_not_vouch_for_a_write_of_the_next_second`, `test_a_part_that_is_put_again_just_after_its_check_is_checked_again` |
| every listing omits a file | `a_file_that_every_listing_omits_is_noticed` |
| a table's log is elsewhere or hidden | `files_whose_log_lies_elsewhere_are_refused`, `test_a_table_whose_log_may_not_be_seen_is_refused`. The manual had lost the hidden log, and has it again. |
| a piece of an aborted upload | `an_upload_is_aborted_after_its_last_copy_has_ended` |
| Spark and `k=/` | `test_an_empty_string_gets_a_folder_that_spark_can_read` |
| an empty file on MinIO | `an_empty_part_with_a_longer_number_is_no_marker`, `an_empty_piece_of_a_split_file_is_no_marker` |
| a bad row's `line` can be null | The checker excuses it, in `bad-rows-outlast-their-drivers`. |
