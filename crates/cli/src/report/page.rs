//! The report's page, from top to bottom.

use maud::{DOCTYPE, Markup, PreEscaped, html};
use skysort_engine::job::{InputFile, Job};
use skysort_engine::{Location, State, Status};

use super::{bill, charts, incidents, stages, timeline};
use crate::history::{History, Invocation, Pass};
use crate::state::{self, NextStep};
use crate::{advice, figures, human};

const POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'";

/// The page of the job in `output`, or if it `is_simulated`, of a job that no cloud has run.
pub fn render(output: &Location, status: &Status, is_simulated: bool) -> Markup {
    let job = &status.job;
    let state = status.state;
    let history = History::new(&status.sessions, state == State::Committed);
    let stored = status.passes.iter().map(figures::share_done);
    let record_bytes = job.form.layout().decoded_bytes(job.bytes()) as f64;
    let passes = Pass::all(&history, stored.map(|share| share * record_bytes));
    let costly = incidents::ranked(&history);
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content=(POLICY);
                title { "skysort: " @if is_simulated { "a simulation of " } (output) }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                h1 { (output) " " span class={ "state " (state::name(state)) } { (state::label(state)) } }
                p.note {
                    "A sort of " (job.input) " by skysort " (job.engine)
                    ", started " (human::moment(job.started_at))
                }
                @if is_simulated {
                    p.alert { b { "This job was simulated." } " Its times and costs are a model's, and no data was sorted." }
                }
                @if state != State::Committed { (standing(output, status)) }
                (headline(output, status, &history))
                (gaps(&history, status.bill.usage.invocations))
                @if !passes.is_empty() {
                    (stages::section(&history, &passes, output.is_s3()))
                    (workers(&history, &costly[..costly.len().min(incidents::SHOWN)]))
                    @if !costly.is_empty() { (incidents::section(&costly)) }
                    (charts::requests(&history))
                }
                @if !status.result_files.is_empty() { (charts::balance(&status.result_files)) }
                @if output.is_s3() { (bill::section(&status.bill)) }
                (plan(status))
                (names(job, &status.first_files))
            }
        }
    }
}

/// Why a job has no result, how far it came, and how to go on.
fn standing(output: &Location, status: &Status) -> Markup {
    let state = status.state;
    html! {
        div.alert {
            p.name {
                b { "There is no result" @if state == State::Running { " yet" } }
                @if let Some(why) = state::explanation(status) { ": " (why) } "."
            }
            @if matches!(state, State::Running | State::Abandoned) {
                @for (number, pass) in status.passes.iter().enumerate() {
                    p { label {
                        (figures::pass_name(number)) ": "
                        (human::percent(pass.done_bytes, pass.total_bytes)) " stored"
                        progress value=(figures::share_done(pass)) {}
                    } }
                }
            }
            @if let Some(next) = NextStep::of(status, output) {
                p { (next.purpose) ":" }
                pre { (advice::command_line(&next.words)) }
                @if let Some(caution) = next.caution { p { (caution) } }
            }
        }
    }
}

fn headline(output: &Location, status: &Status, history: &History) -> Markup {
    let job = &status.job;
    let usage = &status.bill.usage;
    let pace = match status.state {
        State::Committed => human::rate(job.bytes(), history.job_s()),
        _ => "of work so far".to_owned(),
    };
    let mut records = human::count(state::records(status), "record");
    if job.form.table().is_some() && status.manifest.is_none() {
        records.insert_str(0, "about ");
    }
    let workers = human::count(history.most_workers(), "worker");
    let invocations = human::count(usage.invocations, "invocation");
    let requests = human::count(usage.requests.total(), "request");
    html! {
        div.tiles {
            div { b { (human::bytes(job.bytes())) } (records) }
            div { b { (human::seconds(history.job_s())) } (pace) }
            div { b { (workers) } "at most, in " (invocations) }
            @if output.is_s3() { div { b { (human::dollars(status.bill.dollars())) } (requests) (figures::Bill::new(&status.bill, true).caveat()) } }
        }
    }
}

/// Says so if the pictures lack invocations that the bill counts.
fn gaps(history: &History, billed: u64) -> Markup {
    let missing = billed.saturating_sub(history.invocations.len() as u64);
    html! {
        @if missing > 0 {
            p.alert {
                "The pictures lack " (human::count(missing, "invocation"))
                ", whose driver has not stored their details."
            }
        }
    }
}

fn workers(history: &History, numbered: &[&Invocation]) -> Markup {
    html! {
        h2 { "Workers" }
        (timeline::draw(history, numbered))
        p.note {
            "Each bar is one invocation of a worker. A straggler was far slower than its peers. "
            "A repair took over what another had left. "
            "A backup ran beside a worker in case that failed, and was not needed."
            @if !numbered.is_empty() { " The numbers are those of the table below." }
            @if history.runs.len() > 1 {
                " A dashed line marks each time that another driver began. "
                "Time in which none ran is left out."
            }
        }
    }
}

fn plan(Status { job, manifest, .. }: &Status) -> Markup {
    let (_, records) = figures::reading(&job.form, &[]).remove(0);
    html! {
        h2 { "Plan" }
        p { (figures::plan_headline(&job.plan)) ", for " (records) "." }
        ol { @for pass in figures::input_passes(&job.plan, job.bytes(), &job.form,) { li { (pass) } } }
        @for line in figures::earlier_results(&job.plan) { p { (line) } }
        p.note { "A run is a stretch of sorted records, which is stored until the next pass has merged it." }
        @if let Some(manifest) = manifest {
            p { "The result's checksum is " code { (manifest.checksum) } "." }
        }
    }
}

fn names(job: &Job, listed: &[InputFile]) -> Markup {
    let count = human::count(job.files.count(), "file");
    html! {
        h2 { "Input" }
        @if listed.is_empty() { p { (count) } } @else {
            details {
                summary {
                    @if (listed.len() as u64) < job.files.count() { "The first " (listed.len()) " of " }
                    (count)
                }
                table {
                    @for file in listed {
                        tr { td.name { (file.path) } td.number { (human::bytes(file.bytes)) } }
                    }
                }
            }
        }
        @if !job.skipped.is_empty() { p.name { "Skipped: " (figures::skipped(&job.skipped)) } }
    }
}
