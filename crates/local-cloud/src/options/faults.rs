//! The options that set the faults of requests.

use std::time::{Duration, SystemTime};

use clap::Args;
use serde::{Deserialize, Serialize};
use skysort_units::{parse_rate, parse_share, parse_time};
use twox_hash::XxHash3_64;

use super::{conditions::Conditions, parse::from_arguments};

/// The faults of the store, and of the way to the function. They can be switched while the cloud
/// runs.
///
/// Each share is a fraction from 0 to 1 of the requests that the fault can strike.
#[derive(Args, Clone, Debug, Deserialize, Serialize)]
#[command(next_help_heading = "Store faults")]
pub struct StoreFaults {
    /// Requests answered 503 SlowDown whatever the rate
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub slow_down: f64,
    /// Requests answered 500 InternalError, with no effect
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub internal_error: f64,
    /// Failures of completions and copies that are answered 200, with the error as the body
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub error_in_200: f64,
    /// Requests that stand still for --stall-time; a download does so at a random byte
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub stall: f64,
    /// Writes that take effect --stall-time before they are acknowledged
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub slow_ack: f64,
    /// Length of a stall or a slow acknowledgement
    #[arg(long, default_value = "10s", value_parser = parse_time, value_name = "TIME")]
    pub stall_time: Duration,
    /// Downloads whose connection closes at a random byte
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub cut_body: f64,
    /// Downloads with one bit flipped on the way
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub flip_byte: f64,
    /// Writes that take effect, after which the connection closes with no reply
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub lost_reply: f64,
    /// Conditional writes answered 409 ConditionalRequestConflict, with no effect
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub conflict: f64,
    /// Uploads answered 400 RequestTimeout, with no effect
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub request_timeout: f64,
    /// Uploads that stop at a random byte, with the connection left open and no reply
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub hang_upload: f64,
    /// Objects that are stored with no checksum, as S3 stored them before December 2024
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub drop_checksum: f64,
    /// Listing pages cut to a random length
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub short_page: f64,
    /// Keys of a bulk delete that fail and stay
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub failed_delete: f64,
    /// Uploads to --damage-keys that are acknowledged and then gone
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub lose_object: f64,
    /// Uploads to --damage-keys that are stored with one bit flipped
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub corrupt_object: f64,
    /// Names, chosen by hash, for which every request is answered 500 InternalError
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub dead_names: f64,
    /// The first N scratch buckets answer every request with 500 InternalError
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub dead_buckets: u32,
    /// How long after the first invocation those names and buckets die [default: from the start]
    #[arg(long, default_value = "0ms", hide_default_value = true, value_parser = parse_time, value_name = "TIME")]
    pub dead_after: Duration,
    /// How long they stay dead [default: for good]
    #[arg(long, value_parser = parse_time, value_name = "TIME")]
    pub dead_for: Option<Duration>,
    /// Names, chosen by hash, whose requests wait their turn at one server that refuses none
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub busy_names: f64,
    /// Bytes a second that it takes in; every request counts as 64 KiB more
    #[arg(long, default_value = "10MB", value_parser = parse_rate, value_name = "RATE")]
    #[serde(with = "super::conditions::rate")]
    pub busy_rate: f64,
    /// Put each object on one of N servers of uneven speed. Its reads, writes and copies share that one's rate
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub servers: u32,
    /// Bytes a second that the median server moves, in and out together
    #[arg(long, default_value = "1GB", value_parser = parse_server_rate, value_name = "RATE")]
    pub server_rate: f64,
    /// The slowest server's share of that
    #[arg(long, default_value = "10%", value_parser = parse_slowest, value_name = "SHARE")]
    pub slowest_server: f64,
    /// The stand-in's first invocation under these faults, once there has been one.
    #[arg(skip)]
    pub first_invocation: Option<SystemTime>,
    /// Objects can be lost or corrupted only if their key contains this text
    #[arg(long, default_value = "_work/", value_name = "TEXT")]
    pub damage_keys: String,
    /// The faults above strike only requests whose key or listing prefix contains this text
    #[arg(
        long,
        default_value = "",
        hide_default_value = true,
        value_name = "TEXT"
    )]
    pub fault_keys: String,
    /// A worker can be killed at an upload only if its key contains this text
    #[arg(
        long,
        default_value = "",
        hide_default_value = true,
        value_name = "TEXT"
    )]
    pub kill_keys: String,
    /// Share of the rate limits that is left
    #[arg(long, default_value = "100%", value_parser = parse_share, value_name = "SHARE")]
    pub rate_left: f64,
    /// Close the connection of every store request without a reply
    #[arg(long)]
    pub outage: bool,
    /// Refuse the credentials of every client that is not a worker as expired
    #[arg(long)]
    pub expired_credentials: bool,
    /// Invocations that run to their end, but whose caller never gets the reply
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub swallow_reply: f64,
    /// Invocations whose caller's connection is closed while they run on
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub cut_invoke: f64,
    /// How long after the request that happens; an earlier reply is cut as it leaves
    #[arg(long, default_value = "100ms", value_parser = parse_time, value_name = "TIME")]
    pub cut_invoke_after: Duration,
    /// For this long from the first Invoke, answer 403: the function's role cannot be assumed
    #[arg(long, default_value = "0ms", value_parser = parse_time, value_name = "TIME")]
    pub role_delay: Duration,
}

impl StoreFaults {
    /// The option that makes a request dead, if any does. A request for no one object, such as a
    /// listing, has no `key`. `elapsed` is the time since the first invocation, or zero before it.
    pub fn death(
        &self,
        conditions: &Conditions,
        bucket: &str,
        key: Option<&str>,
        elapsed: impl FnOnce() -> Duration,
    ) -> Option<&'static str> {
        let is_dead_bucket =
            (conditions.scratch_number(bucket)).is_some_and(|it| it < self.dead_buckets);
        let is_dead_name = |key: &str| {
            let seed = XxHash3_64::oneshot_with_seed(conditions.seed, bucket.as_bytes());
            let hash = XxHash3_64::oneshot_with_seed(seed, key.as_bytes());
            key.contains(&self.fault_keys) && hash as f64 <= self.dead_names * u64::MAX as f64
        };
        let fault = if is_dead_bucket {
            "dead-buckets"
        } else if self.dead_names > 0.0 && key.is_some_and(is_dead_name) {
            "dead-names"
        } else {
            return None;
        };
        let dead_since = elapsed().checked_sub(self.dead_after)?;
        let lasts = self.dead_for.is_none_or(|length| dead_since < length);
        lasts.then_some(fault)
    }
}

fn parse_server_rate(text: &str) -> Result<f64, String> {
    let rate = Some(parse_rate(text)?).filter(|it| it.is_finite());
    rate.ok_or_else(|| "a server's rate must have a limit".to_owned())
}

fn parse_slowest(text: &str) -> Result<f64, String> {
    let share = Some(parse_share(text)?).filter(|&it| it >= 1e-6);
    share.ok_or_else(|| "the slowest server must move something".to_owned())
}

impl Default for StoreFaults {
    fn default() -> Self {
        from_arguments([]).expect("the defaults parse")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dead_seconds(options: &str) -> Vec<u64> {
        let conditions: Conditions = from_arguments(options.split_whitespace()).unwrap();
        let is_dead = |&second: &u64| {
            let elapsed = || Duration::from_secs(second);
            (conditions.faults)
                .death(&conditions, "bucket", Some("key"), elapsed)
                .is_some()
        };
        (0..5).filter(is_dead).collect()
    }

    #[test]
    fn a_death_lasts_from_the_start_for_good_unless_it_is_timed() {
        assert_eq!(dead_seconds("--dead-names 100%"), [0, 1, 2, 3, 4]);
        assert_eq!(dead_seconds("--dead-names 100% --dead-for 2s"), [0, 1]);
        assert_eq!(dead_seconds("--dead-names 100% --dead-after 3s"), [3, 4]);
        assert_eq!(
            dead_seconds("--dead-names 100% --dead-after 1s --dead-for 2s"),
            [1, 2]
        );
    }
}
