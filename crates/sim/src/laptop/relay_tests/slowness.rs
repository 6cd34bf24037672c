//! A slow driver is not dead, and dead ones are not replaced for ever.

use super::*;

fn small_job(options: &str) -> Arc<Tenant> {
    Tenant::new(
        &World::new(Scenario {
            bytes: 200_000_000,
            ..scenario(options)
        }),
        0,
        false,
    )
}

fn impatient(job: &Arc<Tenant>) -> Command {
    Command::with(job, |it| it.patience = 60 * SECOND)
}

#[test]
fn drivers_do_not_displace_each_other_on_a_store_that_is_slow_to_confirm_writes() {
    for faults in [
        "--stall-time 5s",
        "--stall-time 10s",
        "--stall-time 12s --fault-keys .bulletin",
    ] {
        run(async {
            let job = small_job(&format!("--slow-ack 100% {faults}"));
            within(600 * SECOND, impatient(&job).sort(false))
                .await
                .expect(faults)
                .expect(faults);
            let drivers = job.commands() - 1;
            assert!(drivers <= 8, "{drivers} drivers with {faults}");
        });
    }
}

#[test]
fn a_sort_ends_if_no_write_is_confirmed() {
    run(async {
        let job = small_job("");
        let command = impatient(&job);
        let mut sort = pin!(command.sort(false));
        assert!(within(2 * SECOND, &mut sort).await.is_none());
        set_faults(&job, "--lost-reply 100%");
        assert!(within(600 * SECOND, sort).await.is_some());
        assert!(job.commands() <= 4, "{}", job.commands());
    });
}
