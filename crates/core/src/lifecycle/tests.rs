//! Every command on every combination of records, and against a store that may answer anything.

use super::*;

const CRC: u32 = 7;
const COMMITTED: Outcome = Outcome::Committed {
    manifest_crc32: CRC,
};
const RECORDS: [Record; 3] = [Record::Own, Record::Missing, Record::Foreign];
const LISTINGS: [Listing; 4] = [
    Listing::Other,
    Listing::Own(CRC),
    Listing::Nameless(CRC),
    Listing::Garbled,
];
const PARTS: [Parts; 3] = [Parts::None, Parts::Some, Parts::All];
const CHECKS: [Check; 4] = [
    Check::Whole,
    Check::Unread,
    Check::Unpublished,
    Check::Damaged,
];

fn outcomes() -> [Result<Option<Outcome>, String>; 6] {
    [
        Ok(None),
        Err("rot".to_owned()),
        Ok(Some(COMMITTED)),
        Ok(Some(Outcome::Cancelled)),
        Ok(Some(Outcome::failed(Cause::Input, "changed"))),
        Ok(Some(Outcome::failed(Cause::Damage, "disproved"))),
    ]
}

fn commands() -> Vec<Command> {
    let mut commands = vec![Command::Assess, Command::Mend, Command::Cancel];
    for flag in [false, true] {
        commands.push(Command::Status { is_led: flag });
        commands.push(Command::Restart { is_preview: flag });
        commands.push(Command::Clean { is_followed: flag });
        commands.extend([false, true].map(|was_checked| Command::Resume {
            may_work: flag,
            was_checked,
        }));
    }
    commands
}

/// A store that changes only by the command's own actions.
#[derive(Clone, Debug, PartialEq)]
struct Store {
    protocol: Protocol,
    record: Record,
    outcome: Result<Option<Outcome>, String>,
    manifest: Listing,
    parts: Parts,
    check: Check,
    has_mark: bool,
    /// Whether a session or an old version tells of a manifest.
    has_trace: bool,
    has_loss: bool,
    has_work: bool,
}

impl Store {
    fn all() -> Vec<Self> {
        let protocols = [3, 6, Protocol::CURRENT.0, Protocol::CURRENT.0 + 1].map(Protocol);
        let store = |mut number: usize| {
            let mut digit = |base: usize| {
                let digit = number % base;
                number /= base;
                digit
            };
            let store = Self {
                protocol: protocols[digit(4)],
                record: RECORDS[digit(3)],
                outcome: outcomes()[digit(6)].clone(),
                manifest: LISTINGS[digit(4)],
                parts: PARTS[digit(3)],
                check: CHECKS[digit(4)],
                has_mark: digit(2) == 1,
                has_trace: digit(2) == 1,
                has_loss: digit(2) == 1,
                has_work: digit(2) == 1,
            };
            (number == 0).then_some(store)
        };
        (0..).map_while(store).collect()
    }

    fn is_given_up(&self) -> bool {
        matches!(
            self.outcome,
            Ok(Some(Outcome::Cancelled | Outcome::Failed(_)))
        )
    }

    /// Whether anything in it says that the job has committed, or hides whether it has.
    fn may_have_committed(&self) -> bool {
        let is_undecided = self.outcome == Ok(None);
        let has_trace = self.has_mark || self.has_trace;
        has_trace || self.manifest != Listing::Other || !(is_undecided || self.is_given_up())
    }

    /// Runs `command` as a program does, and gives its last action.
    fn command(&mut self, command: &Command) -> Action {
        match self.run(&Command::Look, None) {
            Action::Finish(_, outcome) => self.run(command, outcome),
            refusal => refusal,
        }
    }

    fn run(&mut self, command: &Command, outcome: Option<Outcome>) -> Action {
        let mut facts = Facts {
            protocol: self.protocol,
            is_runnable: self.protocol == Protocol::CURRENT,
            outcome,
            log: Vec::new(),
        };
        loop {
            let action = decide(command, &facts);
            let fact = match action.clone() {
                Action::Finish(..) | Action::Refuse(_) => return action,
                Action::Observe(question) => self.answer(question),
                Action::Publish(_) => Fact::Check(self.check),
                Action::Offer(offer) => {
                    assert_eq!(self.outcome, Ok(None));
                    self.outcome = Ok(Some(offer));
                    Fact::Outcome(self.outcome.clone())
                }
                effect => self.change(effect, &facts),
            };
            facts.log.push((action, fact));
        }
    }

    fn change(&mut self, action: Action, facts: &Facts) -> Fact {
        match action {
            Action::CleanUp(outcome) => {
                self.run(&Command::Sweep(outcome), facts.outcome.clone());
            }
            Action::DeleteWork { .. } => self.has_work = false,
            Action::DeleteParts => self.parts = Parts::None,
            _ => {}
        }
        Fact::Done
    }

    fn answer(&self, question: Question) -> Fact {
        let loss = (self.has_loss).then(|| Outcome::failed(Cause::Damage, "lost"));
        match question {
            Question::Record => Fact::Record(self.record),
            Question::Outcome => Fact::Outcome(self.outcome.clone()),
            Question::Loss => Fact::Outcome(Ok(loss)),
            Question::Manifest => Fact::Manifest(self.manifest),
            Question::Parts => Fact::Parts(self.parts),
            Question::HasManifest => Fact::Holds(self.manifest != Listing::Other),
            Question::IsPublished(crc32) => Fact::Holds(self.manifest == Listing::Own(crc32)),
            Question::WasPublished => Fact::Holds(self.has_mark || self.has_trace),
            Question::HasMark => Fact::Holds(self.has_mark),
            Question::HasWork => Fact::Holds(self.has_work),
            Question::Check(_) | Question::CheckRemade => Fact::Check(self.check),
        }
    }
}

/// Calls `check` with each store before and after each command, and the command's last action.
fn for_all(check: impl Fn(&Store, &Command, &Store, &Action) -> bool) {
    let stores = Store::all();
    assert_eq!(stores.len(), 55_296);
    for before in &stores {
        for command in commands() {
            let mut after = before.clone();
            let end = after.command(&command);
            assert!(
                check(before, &command, &after, &end),
                "{command:?} on {before:?} gave {end:?} and {after:?}"
            );
        }
    }
}

#[test]
fn nothing_committed_is_deleted() {
    for_all(|before, command, after, _| {
        // A job is followed only once it has been given up.
        let is_followed = *command == Command::Clean { is_followed: true };
        let is_complete = before.parts == Parts::All && !before.is_given_up() && !is_followed;
        let is_kept =
            before.may_have_committed() || is_complete || before.record == Record::Missing;
        let keeps_its_place = !is_complete || after.outcome == before.outcome;
        (!is_kept || after.parts == before.parts) && keeps_its_place
    });
}

#[test]
fn what_could_mend_a_result_stays_until_that_has_passed_its_check() {
    for_all(|before, _, after, _| {
        let has_passed = before.has_mark && before.manifest != Listing::Other;
        let needs_work = match before.check {
            Check::Whole => false,
            Check::Unread => before.protocol == Protocol::CURRENT,
            Check::Unpublished => true,
            Check::Damaged => !before.has_loss,
        };
        let is_needed = before.outcome == Ok(Some(COMMITTED)) && needs_work && !has_passed;
        !is_needed || after.has_work == before.has_work
    });
}

#[test]
fn any_other_job_can_be_given_up() {
    for_all(|before, command, after, end| {
        let gives_up = [Command::Cancel, Command::Restart { is_preview: false }].contains(command);
        let is_at_hand = before.record == Record::Own && before.protocol <= Protocol::CURRENT;
        let is_free = before.parts != Parts::All || before.is_given_up();
        let has_gone = after.is_given_up() && after.parts == Parts::None && !after.has_work;
        let is_due = gives_up && is_at_hand && is_free && !before.may_have_committed();
        !is_due || has_gone && matches!(end, Action::Finish(..))
    });
}

#[test]
fn a_look_changes_nothing_and_nor_does_anything_change_a_job_of_a_later_protocol() {
    for_all(|before, command, after, _| {
        let may_write = matches!(
            command,
            Command::Cancel | Command::Clean { .. } | Command::Restart { is_preview: false }
        );
        may_write && before.protocol <= Protocol::CURRENT || after == before
    });
}

/// All that may come of `action` while others are at work too.
fn answers(action: &Action) -> Vec<Fact> {
    let ended = || outcomes().into_iter().skip(2).map(Fact::Outcome).collect();
    match action {
        Observe(Question::Record) => RECORDS.map(Fact::Record).into(),
        Observe(Question::Outcome | Question::Loss) => outcomes().map(Fact::Outcome).into(),
        Observe(Question::Manifest) => LISTINGS.map(Fact::Manifest).into(),
        Observe(Question::Parts) => PARTS.map(Fact::Parts).into(),
        Observe(Question::Check(_) | Question::CheckRemade) | Action::Publish(_) => {
            CHECKS.map(Fact::Check).into()
        }
        Observe(_) => [false, true].map(Fact::Holds).into(),
        Action::Offer(_) => ended(),
        Action::Finish(..) | Refuse(_) => Vec::new(),
        _ => vec![Fact::Done],
    }
}

/// Calls `check` before each action on every path of `command`, and counts the paths.
fn explore(command: &Command, facts: &mut Facts, check: &impl Fn(&Facts, &Action)) -> usize {
    assert!(facts.log.len() < 30, "{command:?} does not end: {facts:?}");
    let action = decide(command, facts);
    check(facts, &action);
    let mut paths = 0;
    for fact in answers(&action) {
        facts.log.push((action.clone(), fact));
        paths += explore(command, facts, check);
        facts.log.pop();
    }
    paths.max(1)
}

#[test]
fn whatever_changes_meanwhile_each_step_for_good_follows_a_second_look() {
    let check = |facts: &Facts, action: &Action| {
        let is_step = |it: &Action| match it {
            // The parts may be many, and the job may commit while they are listed.
            Observe(Question::Parts) => matches!(action, Action::Offer(_)),
            other => !matches!(other, Observe(_)),
        };
        let since_last_step = facts.log.iter().rev().take_while(|(it, _)| !is_step(it));
        let fresh = Vec::from_iter(since_last_step.map(|(_, fact)| fact.clone()));
        let needed = match action {
            Action::Offer(_) => vec![Fact::Record(Record::Own), Fact::Outcome(Ok(None))],
            Action::DeleteParts => vec![Fact::Holds(false), Fact::Manifest(Listing::Other)],
            Action::CleanUp(Outcome::Cancelled) if facts.log.iter().any(is_offer) => {
                vec![Fact::Record(Record::Own)]
            }
            _ => Vec::new(),
        };
        assert!(
            needed.iter().all(|it| fresh.contains(it)),
            "{action:?} after {facts:?}"
        );
        if *action == Action::DeleteParts {
            // A failure that may stand for an unreadable outcome must be borne out by its record.
            let is_outcome = |it: &Fact| matches!(it, Fact::Outcome(_));
            let was_in_doubt = facts.log.iter().any(|(_, fact)| is_outcome(fact));
            assert!(!was_in_doubt || fresh.iter().any(is_outcome), "{facts:?}");
            assert!(matches!(
                fresh[0],
                Fact::Record(Record::Own | Record::Foreign)
            ));
        }
    };
    let mut paths = 0;
    for outcome in outcomes().into_iter().flatten() {
        for command in commands()
            .into_iter()
            .chain(outcome.clone().map(Command::Sweep))
        {
            let mut facts = Facts {
                protocol: Protocol::CURRENT,
                is_runnable: true,
                outcome: outcome.clone(),
                log: Vec::new(),
            };
            paths += explore(&command, &mut facts, &check);
        }
    }
    assert!(paths > 10_000, "{paths}");
}

fn is_offer((action, _): &(Action, Fact)) -> bool {
    matches!(action, Action::Offer(_))
}
