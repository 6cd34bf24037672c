//! Reading the sessions that earlier versions stored.
//!
//! | format | what it lacks |
//! | --- | --- |
//! | 1 | It has the session's total, but not the driver's share of that. Its attempts have no tickets, one count of all their requests, and `repeat` for a reason. |
//! | 2 | It lists running attempts as entries, and only counts those that are too many. |
//!
//! Both stored a total, `usage`, which is now the sum over the rows. That is how they are told.

use serde::Deserialize;
use serde_json::{Map, Result, Value, json};

use crate::cost::{Requests, Usage};
use crate::formats::session::Reason;

/// Rewrites a stored `session` of any format as one of today's.
pub fn upgrade(session: &mut Map<String, Value>) -> Result<()> {
    let Some(total) = session.remove("usage") else {
        return Ok(());
    };
    // The records of the workers that format 2 only counted are read instead.
    session.remove("unlisted");
    if session.get("driver_usage").is_none_or(Value::is_null) {
        divide(session, Usage::deserialize(total)?)?;
    }
    Ok(())
}

/// Divides the `total` of a session of format 1 between its attempts and its driver, so that they
/// add up to it. Its attempts have no memory, so all the workers' time is the driver's.
fn divide(session: &mut Map<String, Value>, total: Usage) -> Result<()> {
    #[derive(Deserialize)]
    struct Old {
        start_s: f32,
        end_s: f32,
        repeat: bool,
        requests: u32,
        throttled: u32,
    }
    let Requests { get, put, list, .. } = total.requests;
    let all = (get as f64 + put as f64 + list as f64).max(1.0);
    let mut rest = total;
    let attempts = session.get_mut("attempts").and_then(Value::as_array_mut);
    for (ticket, attempt) in attempts.into_iter().flatten().enumerate() {
        let old = Old::deserialize(&*attempt)?;
        let share = |whole: u64| (f64::from(old.requests) * whole as f64 / all) as u64;
        let requests = Requests {
            get: share(get).min(rest.requests.get),
            put: share(put).min(rest.requests.put),
            ..Requests::default()
        };
        rest = rest.without(Usage {
            requests,
            throttled: old.throttled.into(),
            invocations: 1,
            ..Usage::default()
        });
        let reason = if old.repeat {
            Reason::Retry
        } else {
            Reason::First
        };
        if let Some(fields) = attempt.as_object_mut() {
            fields.insert("ticket".to_owned(), json!(ticket));
            fields.insert("billed_s".to_owned(), json!(old.end_s - old.start_s));
            fields.insert("reason".to_owned(), json!(reason));
            fields.insert("requests".to_owned(), json!(requests));
        }
    }
    session.insert("driver_usage".to_owned(), json!(rest));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::formats::session::Session;

    fn usage(get: u64, put: u64, invocations: u64, gb_seconds: f64) -> Value {
        let requests = json!({"get": get, "put": put, "list": 4, "delete": 0});
        json!({"requests": requests, "throttled": 0, "invocations": invocations, "gb_seconds": gb_seconds})
    }

    fn total(session: &Session) -> Value {
        let mut total = session.driver_usage;
        session.attempts.iter().for_each(|it| total += it.usage());
        json!(total)
    }

    #[test]
    fn the_rows_of_format_1_add_up_to_its_total() {
        let attempt = |repeat| {
            json!({"kind": "sort", "pass": 0, "start_s": 0.5, "end_s": 1.5, "cells": 1, "done": 1,
                "repeat": repeat, "fate": "finished", "requests": 16, "throttled": 0})
        };
        let stored = json!({"started_at": 1.0, "seconds": 2.0, "ended": true,
            "usage": usage(26, 10, 2, 0.75), "attempts": [attempt(false), attempt(true)]});
        let session: Session = serde_json::from_value(stored).unwrap();
        assert_eq!(total(&session), usage(26, 10, 2, 0.75));
        let second = &session.attempts[1];
        assert_eq!((second.ticket, second.reason), (1, Reason::Retry));
        assert_eq!((second.requests.get, second.requests.put), (10, 4));
    }

    #[test]
    fn the_rows_of_format_2_do_too() {
        let attempt = json!({"ticket": 3, "kind": "merge", "pass": 1, "step": 2, "first_cell": 0,
            "cells": 2, "reason": "first", "memory_bytes": 1 << 30, "start_s": 0.5, "end_s": 1.5,
            "billed_s": 0.75, "done": 2, "fate": "finished", "throttled": 0,
            "requests": {"get": 20, "put": 4, "list": 0, "delete": 0}});
        let stored = json!({"started_at": 1.0, "seconds": 2.0, "ended": true, "unlisted": 0,
            "usage": usage(26, 10, 1, 0.75), "driver_usage": usage(6, 6, 0, 0.0),
            "input": {"bytes": 0, "requests": 0}, "attempts": [attempt]});
        let session: Session = serde_json::from_value(stored).unwrap();
        assert_eq!(total(&session), usage(26, 10, 1, 0.75));
    }
}
