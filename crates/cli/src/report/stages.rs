//! "Where the time went": each pass against its floor, and what limited it.

use maud::{Markup, html};

use super::plot::{Axis, pass_class};
use crate::history::{Bottleneck, Diagnosis, History, Pass};
use crate::{figures, human};

/// The stages of a job that has begun at least one of its `passes`.
pub fn section(history: &History, passes: &[Pass], on_s3: bool) -> Markup {
    let clock = Axis::seconds(history.seconds);
    let first_s = passes.first().map_or(0.0, |pass| pass.start_s);
    let last_s = passes.iter().map(|pass| pass.end_s).fold(0.0, f64::max);
    let bar = |class: &str, start_s: f64, end_s: f64| {
        let [left, width] = [start_s, end_s - start_s].map(|seconds| clock.percent(seconds));
        html! { i class=(class) style={ "left:" (left) ";width:" (width) } {} }
    };
    let aside = |name: &str, start_s: f64, end_s: f64| {
        html! { li {
            p { b { (name) } " " (human::seconds(end_s - start_s)) }
            div.track { (bar("aside", start_s, end_s)) }
        } }
    };
    html! {
        h2 { "Where the time went" }
        ul.stages {
            (aside("checking the input", 0.0, first_s))
            @for pass in passes { li {
                p {
                    b { (figures::pass_name(pass.number.into())) } " "
                    (human::seconds(pass.seconds()))
                    @if let Some(diagnosis) = &pass.diagnosis {
                        ", floor " (human::seconds(diagnosis.floor_s))
                        ", limited by " b { (name(diagnosis.bottleneck, on_s3)) }
                    }
                }
                div.track {
                    (bar(&pass_class(pass.number), pass.start_s, pass.end_s))
                    @if let Some(diagnosis) = &pass.diagnosis {
                        (bar("floor", pass.start_s, pass.end_s.min(pass.start_s + diagnosis.floor_s)))
                    }
                }
                p.note {
                    @if let Some(diagnosis) = &pass.diagnosis { (evidence(diagnosis, on_s3)) " " }
                    (facts(pass, on_s3))
                }
            } }
            @if let Some(committed_s) = history.committed_s {
                (aside("checking and committing the result", last_s.min(committed_s), committed_s))
                @if history.seconds > committed_s {
                    (aside("deleting temporary files, afterwards", committed_s, history.seconds))
                }
            }
        }
        p.note {
            "A pass's floor, the dark line, is the least time in which the workers' links and "
            "processors and the store could do its work. A pass starts as soon as some of its "
            "input is ready, so passes overlap."
        }
    }
}

fn name(bottleneck: Bottleneck, on_s3: bool) -> &'static str {
    match bottleneck {
        Bottleneck::Quota | Bottleneck::SmallQuota => "the Lambda quota",
        Bottleneck::Store if on_s3 => "the store",
        Bottleneck::Links if on_s3 => "the workers' links",
        Bottleneck::Store | Bottleneck::Links => "the disk",
        Bottleneck::LastWorkers => "its last workers",
        Bottleneck::Processor => "the processor",
        Bottleneck::Latency => "starting up",
    }
}

/// What shows the bottleneck, and what would widen it.
fn evidence(diagnosis: &Diagnosis, on_s3: bool) -> String {
    let [quota, store, tail] =
        [diagnosis.quota_s, diagnosis.store_s, diagnosis.tail_s].map(human::seconds);
    match diagnosis.bottleneck {
        Bottleneck::Quota => format!(
            "For {quota}, Lambda would start no more workers. It adds them gradually, within a \
             quota that the account's other functions share."
        ),
        Bottleneck::SmallQuota => format!(
            "The account's quota allows only {} at once. A higher one would be faster.",
            human::count(diagnosis.limits.workers, "worker")
        ),
        Bottleneck::Store if on_s3 => format!(
            "Workers waited about {store} for the store. \
             Scratch buckets (skysort deploy --scratch-buckets) raise its request rate."
        ),
        Bottleneck::Store => format!("Workers waited about {store} to open files."),
        Bottleneck::LastWorkers => {
            format!("For {tail}, most workers had finished and it waited for the rest.")
        }
        Bottleneck::Processor if on_s3 => {
            "On Lambda, a worker with more memory gets more of a processor.".to_owned()
        }
        Bottleneck::Processor | Bottleneck::Links => {
            "Workers were busy with the data for most of the time.".to_owned()
        }
        Bottleneck::Latency => "There was too little data for any rate to matter.".to_owned(),
    }
}

fn facts(pass: &Pass, on_s3: bool) -> String {
    let mut facts = format!("Up to {} ran.", human::count(pass.most_workers, "worker"));
    if let Some(diagnosis) = &pass.diagnosis {
        let [moved, assumed] = [
            diagnosis.link_bytes_per_s,
            diagnosis.limits.link_bytes_per_s,
        ]
        .map(|bytes_per_s| human::rate(bytes_per_s as u64, 1.0));
        facts += &format!(" A typical one transferred at {moved} (the plan assumed {assumed})");
        if let percent @ 1.0.. = (100.0 * diagnosis.processor_share).round() {
            facts += &format!(", and used {percent}% of its processor");
        }
        facts += ".";
    }
    if on_s3 && pass.refused_share > 0.0 {
        let percent = skysort_engine::units::digits(100.0 * pass.refused_share, 1).max(0.1);
        facts += &format!(" The store refused {percent}% of their requests.");
    }
    facts
}
