//! The report's page, from top to bottom.

use indicatif::HumanCount;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use skysort_core::cost::{Requests, Usage};
use skysort_core::formats::job::{Job, Outcome};
use skysort_engine::{Location, Status};

use super::{charts, timeline};
use crate::history::{History, State};
use crate::{figures, human};

/// A list of files stops after this many.
const MOST_NAMES: usize = 100;

pub fn render(output: &Location, status: &Status) -> Markup {
    let (job, state, history) = (&status.job, State::of(status).name(), History::of(status));
    let files = status
        .manifest
        .as_ref()
        .map_or(&[][..], |manifest| &manifest.files);
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
                title { "skysort: " (output) }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                h1 { (output) " " span class={ "state " (state) } { (state) } }
                p.note { "A sort of " (job.input) " by skysort " (job.engine) ", started " (human::moment(job.started_at)) }
                @if let Some(Outcome::Failed { error }) = &status.outcome { p.alert { (error) } }
                (headline(output, status, &history))
                (workers(&history))
                @if !files.is_empty() {
                    h2 { "Balance of the ranges" }
                    (charts::balance(files))
                    p.note { "Each file of the result holds one range of keys. They run in key order from left to right." }
                }
                @if output.is_s3() { (bill(&status.usage)) }
                (plan(status))
                (names(job))
            }
        }
    }
}

fn headline(output: &Location, status: &Status, history: &History) -> Markup {
    let (job, usage) = (&status.job, &status.usage);
    let pace = match State::of(status) {
        State::Committed => human::rate(job.bytes(), history.seconds),
        _ => "so far".to_owned(),
    };
    let invocations = human::count(usage.invocations, "invocation");
    let mut tiles = vec![
        (
            human::bytes(job.bytes()),
            human::count(job.layout.count(job.bytes()), "record"),
        ),
        (human::seconds(history.seconds), pace),
        (human::count(job.plan.workers, "worker"), invocations),
    ];
    if output.is_s3() {
        tiles.push((
            human::dollars(usage.dollars()),
            human::count(usage.requests.total(), "request"),
        ));
    }
    html! { div.tiles { @for (figure, remark) in tiles { div { b { (figure) } (remark) } } } }
}

fn workers(history: &History) -> Markup {
    let unrecorded = history
        .sessions
        .iter()
        .filter(|(_, session)| !session.ended)
        .count();
    html! {
        h2 { "Workers" }
        @if unrecorded > 0 {
            p.alert {
                "The invocations of " (human::count(unrecorded, "run")) " of the sort are not shown. "
                "A driver stores them when it stops, so it is still running or was killed."
            }
        }
        @if !history.invocations.is_empty() {
            (timeline::draw(history))
            p.note {
                "Each bar is an invocation. A straggler was slow or overtaken. "
                "A repair took over what another had left. Point at one for details."
                @if history.sessions.len() > 1 { " A dashed line marks each time that the job was resumed." }
            }
            h2 { "Store requests" }
            (charts::requests(history))
            p.note {
                "Throttled means answered 503. "
                "Each worker's requests are spread evenly over its invocation, which flattens bursts."
            }
        }
    }
}

fn bill(usage: &Usage) -> Markup {
    let Usage {
        requests:
            Requests {
                get,
                put,
                list,
                delete,
            },
        throttled,
        invocations,
        gb_seconds,
    } = *usage;
    let (free, none) = (Usage::default(), Requests::default());
    let lines = [
        (
            "Lambda GB-seconds",
            gb_seconds.ceil() as u64,
            Usage { gb_seconds, ..free },
        ),
        (
            "Lambda invocations",
            invocations,
            Usage {
                invocations,
                ..free
            },
        ),
        (
            "S3 GET",
            get,
            Usage {
                requests: Requests { get, ..none },
                ..free
            },
        ),
        (
            "S3 PUT",
            put,
            Usage {
                requests: Requests { put, ..none },
                ..free
            },
        ),
        (
            "S3 LIST",
            list,
            Usage {
                requests: Requests { list, ..none },
                ..free
            },
        ),
        ("S3 deletes and 503s", delete + throttled, free),
    ];
    html! {
        h2 { "Bill" }
        table {
            @for (item, count, part) in lines {
                tr { td { (item) } td.number { (HumanCount(count)) } td.number { (human::dollars(part.dollars())) } }
            }
            tr.total { td { "Total" } td {} td.number { (human::dollars(usage.dollars())) } }
        }
        p.note { "At the list prices of us-east-1, without storage or the free tier." }
    }
}

fn plan(Status { job, manifest, .. }: &Status) -> Markup {
    html! {
        h2 { "Plan" }
        p { (figures::plan_headline(&job.plan)) ", with " code { (job.layout) } }
        ol { @for pass in figures::plan_passes(&job.plan, job.bytes()) { li { (pass) } } }
        @if let Some(manifest) = manifest { p { "The result's checksum is " code { (manifest.checksum) } "." } }
    }
}

fn names(job: &Job) -> Markup {
    let more = |count: usize| html! { @if count > MOST_NAMES { tr { td { "and " (HumanCount((count - MOST_NAMES) as u64)) " more" } } } };
    html! {
        h2 { "Input" }
        details {
            summary { (human::count(job.files.len(), "file")) }
            table {
                @for file in job.files.iter().take(MOST_NAMES) {
                    tr { td.name { (file.path) } td.number { (human::bytes(file.bytes)) } }
                }
                (more(job.files.len()))
            }
        }
        @if !job.skipped.is_empty() {
            details open {
                summary { (human::count(job.skipped.len(), "file")) " not sorted, for a name that starts with _ or ." }
                table {
                    @for path in job.skipped.iter().take(MOST_NAMES) { tr { td.name { (path) } } }
                    (more(job.skipped.len()))
                }
            }
        }
    }
}
