//! The function service, seen through AWS's own SDK and runtime client.
//!
//! This program is also the function, and the stand-in that one test kills; so it has a `main` of
//! its own.

mod drivers;
mod faults;
mod harness;
mod launchers;
mod limits;
#[path = "../common/ports.rs"]
mod ports;
mod sizes;
mod variables;
mod worker;

use std::time::Duration;

use libtest_mimic::{Arguments, Trial};
use tokio::runtime::Builder;

/// Turns a hang into a failure.
const PATIENCE: Duration = Duration::from_secs(120);

macro_rules! trials {
    ($($test:path),* $(,)?) => {
        vec![$(Trial::test(stringify!($test), || Ok(block_on(async { tokio::time::timeout(PATIENCE, $test()).await })?))),*]
    };
}

fn main() {
    if std::env::var_os("AWS_LAMBDA_RUNTIME_API").is_some() {
        return block_on(worker::serve());
    }
    if let Some(dir) = std::env::var_os(limits::DOOMED_CLOUD) {
        return block_on(limits::doomed_cloud(dir.into()));
    }
    let trials = trials![
        limits::the_function_and_its_quota_are_described,
        limits::a_worker_starts_clean_and_is_reused_until_it_expires,
        limits::failures_reach_the_caller,
        limits::bad_requests_are_refused,
        limits::memory_and_descriptors_are_capped,
        sizes::the_configuration_names_the_sizes_and_the_scratch_buckets,
        sizes::each_size_has_its_own_memory_and_its_own_warm_workers,
        sizes::a_worker_gets_no_more_than_its_share_of_a_processor,
        limits::a_worker_that_is_too_small_can_hang_until_its_timeout,
        limits::time_is_capped,
        limits::callers_over_the_quota_get_429_and_events_wait,
        limits::new_workers_are_rationed,
        limits::an_invocation_outlives_its_caller,
        limits::workers_end_when_the_cloud_stops,
        limits::workers_end_when_the_cloud_is_killed,
        limits::a_fleet_shares_one_quota_and_skips_a_dead_launcher,
        launchers::one_that_is_frozen_is_offered_nothing,
        launchers::nor_is_one_whose_store_does_not_serve,
        launchers::a_driver_starts_another_on_another_machine,
        variables::a_request_sets_none_that_could_choose_code,
        drivers::a_driver_has_its_own_memory_and_only_drivers_may_invoke,
        drivers::drivers_and_workers_are_struck_apart,
        drivers::an_event_can_run_twice_or_never,
        drivers::an_older_deployment_has_one_function,
        faults::every_victim_is_hit_however_short_its_life,
        faults::a_kill_strikes_in_mid_run,
        faults::a_vanished_invocation_frees_its_slot_and_never_answers,
        faults::slow_and_paused_workers_are_frozen_and_then_finish,
        faults::a_swallowed_reply_never_comes_though_the_worker_finishes,
        faults::cut_connections_leave_their_workers_running,
        faults::a_new_role_is_refused_at_first,
        faults::the_first_invocation_starts_the_clock_of_dead_buckets,
        faults::a_duplicate_runs_once_more,
        faults::upload_kills_fall_on_either_side_of_the_write,
        faults::a_mass_kill_strikes_once,
        faults::another_version_runs_another_program,
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit();
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap()
        .block_on(future)
}
