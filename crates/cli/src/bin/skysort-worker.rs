//! The program that runs on Lambda: the worker, and nothing else.

use skysort_engine::invoker::VERSION_MARKER;

fn main() -> anyhow::Result<()> {
    // This keeps the linker from dropping it.
    std::hint::black_box(VERSION_MARKER);
    anyhow::ensure!(
        std::env::var_os("AWS_LAMBDA_RUNTIME_API").is_some(),
        "this program runs on AWS Lambda, where `skysort deploy` puts it"
    );
    Ok(skysort_engine::worker::serve_lambda(true)?)
}
