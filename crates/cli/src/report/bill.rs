//! The bill, line by line.

use indicatif::HumanCount;
use maud::{Markup, html};
use skysort_engine::cost::Bill;

use crate::human;

pub fn section(bill: &Bill) -> Markup {
    let usage = &bill.usage;
    let requests = &usage.requests;
    let count = |count: u64| HumanCount(count).to_string();
    let lines = [
        (
            "Lambda GB-seconds",
            count(usage.gb_seconds.ceil() as u64),
            bill.compute_dollars,
        ),
        (
            "Lambda invocations",
            count(usage.invocations),
            bill.invocation_dollars,
        ),
        ("S3 GET", count(requests.get), bill.read_dollars),
        (
            "S3 PUT and LIST",
            count(requests.put + requests.list),
            bill.write_dollars,
        ),
        (
            "Retrieval from a cold storage class",
            human::bytes(bill.input.bytes),
            bill.retrieval_dollars,
        ),
        (
            "S3 GB-seconds of intermediates",
            count(usage.stored_gb_seconds.ceil() as u64),
            bill.storage_dollars,
        ),
    ];
    html! {
        h2 { "Bill" }
        table {
            @for (item, amount, dollars) in lines.iter().filter(|(.., dollars)| *dollars > 0.0) {
                tr { td { (item) } td.number { (amount) } td.number { (human::dollars(*dollars)) } }
            }
            tr.total { td { "Total" } td {} td.number { (human::dollars(bill.dollars())) } }
        }
        @if bill.is_estimate {
            p.note {
                "These figures are partly estimated, since a worker or a driver is still running, "
                "or was not heard of to its end."
            }
        }
        p.note {
            "At the list prices of us-east-1, without the result's storage or the free tier. "
            (human::count(requests.delete, "delete")) " and "
            (human::count(usage.throttled, "refused request")) " were free."
        }
    }
}
