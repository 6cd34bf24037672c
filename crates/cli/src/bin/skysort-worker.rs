//! The program that runs on Lambda: the worker, and nothing else.

fn main() -> anyhow::Result<()> {
    Ok(skysort_engine::worker::serve_lambda()?)
}
