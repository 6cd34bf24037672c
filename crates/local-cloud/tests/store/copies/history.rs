//! A record of what clients asked and were told about one key, and the check that it is
//! linearizable.
//!
//! Every write is conditional on the value before it, so the values form a chain, and no search for
//! their order is needed. The history is linearizable if each *generation* of the chain has one
//! value, and a moment at which it took effect can be found that fits every answer.

use std::collections::BTreeMap;

/// Generation 0 is the key's absence.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Value {
    pub generation: usize,
    pub writer: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Read,
    Listed,
    Written,
    /// The write was told that its condition does not hold.
    Refused,
    /// The write may take effect at any later time, or never.
    Unanswered,
}

/// Times are in microseconds.
#[derive(Clone, Copy, Debug)]
pub struct Event {
    pub began: u128,
    pub ended: u128,
    pub value: Value,
    pub outcome: Outcome,
}

pub fn check(events: &[Event]) -> Result<(), String> {
    use Outcome::*;
    let with = |outcomes: &'static [Outcome]| {
        events
            .iter()
            .filter(move |event| outcomes.contains(&event.outcome))
    };
    let mut chain = BTreeMap::new();
    for Event { value, .. } in with(&[Read, Listed, Written]) {
        let first = *chain.entry(value.generation).or_insert(*value);
        if first != *value {
            return Err(format!("both {first:?} and {value:?} took effect"));
        }
    }
    let revealing = || with(&[Read, Listed, Written, Refused]);
    let last = revealing().map(|event| event.value.generation).max();
    let mut moment = 0;
    for generation in 1..=last.unwrap_or(0) {
        let of_generation = |event: &&Event| event.value.generation == generation;
        let acknowledged: Vec<_> = with(&[Written]).filter(of_generation).collect();
        let sent = match acknowledged[..] {
            [write] => Some(write.began),
            [] => with(&[Unanswered])
                .filter(of_generation)
                .filter(|write| {
                    chain
                        .get(&generation)
                        .is_none_or(|value| *value == write.value)
                })
                .map(|write| write.began)
                .min(),
            _ => return Err(format!("generation {generation} was written twice")),
        };
        let sent = sent.ok_or(format!("nobody wrote generation {generation}"))?;
        let saw_earlier = with(&[Read, Listed]).filter(|event| event.value.generation < generation);
        moment = saw_earlier.fold(moment.max(sent), |moment, event| moment.max(event.began));
        if let Some(event) =
            revealing().find(|event| event.value.generation >= generation && event.ended < moment)
        {
            return Err(format!(
                "generation {generation} took effect after {moment}, but {event:?} shows it before"
            ));
        }
    }
    Ok(())
}

#[test]
fn the_check_accepts_overlaps_and_late_effects_but_no_anomaly() {
    use Outcome::*;
    let passes = |rows: &[(u128, u128, usize, usize, Outcome)]| {
        let event = |&(began, ended, generation, writer, outcome)| Event {
            began,
            ended,
            value: Value { generation, writer },
            outcome,
        };
        check(&Vec::from_iter(rows.iter().map(event))).is_ok()
    };
    let (written, unanswered) = ((10, 20, 1, 1, Written), (10, 20, 1, 1, Unanswered));
    assert!(passes(&[
        written,
        (12, 14, 0, 0, Read),
        (13, 15, 1, 1, Listed)
    ]));
    assert!(passes(&[
        unanswered,
        (30, 31, 0, 0, Read),
        (40, 41, 1, 2, Refused)
    ]));
    for anomaly in [
        [written, (21, 22, 0, 0, Read)],
        [written, (21, 22, 0, 0, Listed)],
        [written, (11, 19, 1, 2, Written)],
        [written, (21, 22, 1, 1, Written)],
        [written, (5, 9, 1, 1, Read)],
        [written, (21, 22, 2, 2, Refused)],
        [(10, 20, 1, 1, Refused), (21, 22, 1, 1, Read)],
    ] {
        assert!(!passes(&anomaly), "{anomaly:?}");
    }
    assert!(!passes(&[
        unanswered,
        (30, 31, 1, 1, Listed),
        (40, 41, 0, 0, Read)
    ]));
}
