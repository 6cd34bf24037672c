//! Sorts a small CSV file through the library, with this program as its own worker.

use std::error::Error;
use std::{env, fs};

use skysort_engine::spec::JobSpec;
use skysort_engine::{Client, ErrorKind, Remedy, Settings, SortOptions, worker};

fn main() -> Result<(), Box<dyn Error>> {
    if env::args().nth(1).as_deref() == Some("worker") {
        return Ok(worker::serve_stdio()?);
    }
    tokio::runtime::Runtime::new()?.block_on(sort())
}

async fn sort() -> Result<(), Box<dyn Error>> {
    let folder = tempfile::tempdir()?;
    let [input, output] = ["clicks.csv", "sorted"].map(|name| folder.path().join(name));
    fs::write(&input, "user,page\n10,cart\n9,home\n10,pay\n")?;

    let settings = Settings {
        program: env::current_exe()?,
        ..Settings::default()
    };
    let client = Client::new(settings, |_event| {}, Default::default());
    let mut spec = JobSpec::new([input.display()], output.display());
    spec.order.by = vec!["user".parse()?];
    let sorted = client.sort(&spec, SortOptions::default()).await?;
    assert_eq!((sorted.manifest.records, sorted.manifest.files), (3, 1));

    let location = output.to_string_lossy().parse()?;
    let manifest = client.job(&location).result().await?;
    let rows = fs::read_to_string(output.join(&manifest.files[0].path))?;
    assert_eq!(rows, "user,page\n9,home\n10,cart\n10,pay\n");
    print!("{rows}");

    // A result is never replaced, and the error says what would work.
    spec.order.by = vec!["page".parse()?];
    let refusal = client
        .sort(&spec, SortOptions::default())
        .await
        .unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::Output);
    assert_eq!(refusal.remedies(), [Remedy::OtherOutput]);
    Ok(())
}
