//! Finds a worker to upload, or builds one. The worker is the program `skysort-worker`, built for
//! Linux.

use std::fmt;
use std::path::{Path, PathBuf};

use tokio::process::Command;

use crate::package::Package;
use crate::{Architecture, Error, Request};

const WORKER: &str = "skysort-worker";

/// Where the worker comes from.
#[derive(Debug)]
pub(crate) enum WorkerOrigin {
    Ready(Package),
    /// The sources that this program was built from, which `cargo install` leaves in place.
    Build {
        workspace: PathBuf,
        architecture: Architecture,
    },
}

/// The zip file that a first deploy would upload for `request`.
pub async fn zipped_worker(request: &Request) -> Result<Vec<u8>, Error> {
    let worker = match WorkerOrigin::given(request)? {
        Some(given) => given,
        None => WorkerOrigin::find(request.architecture)?,
    };
    Ok(worker.package().await?.zip)
}

impl WorkerOrigin {
    /// The worker that `request` names, if it names one.
    pub fn given(request: &Request) -> Result<Option<Self>, Error> {
        let read = |path: &PathBuf| Package::read(path, request.architecture).map(Self::Ready);
        request.worker_binary.as_ref().map(read).transpose()
    }

    /// Prefers a worker from a wheel or a release archive, then the one that `cargo install` put
    /// beside this program, then a build.
    pub fn find(wanted: Option<Architecture>) -> Result<Self, Error> {
        // Resolved, so that a link on the PATH still leads to the unpacked archive.
        let program = std::env::current_exe().and_then(std::fs::canonicalize);
        let program = program
            .map_err(|error| Error::NoWorker(format!("this program cannot be found: {error}")))?;
        let architecture = wanted.or(Self::native()).unwrap_or(Architecture::X86_64);

        let shipped = program.with_file_name(format!("{WORKER}-{architecture}"));
        if shipped.exists() {
            return Package::read(&shipped, Some(architecture)).map(Self::Ready);
        }
        // Workers are billed by the second, so a debug build is never chosen unasked.
        if !cfg!(debug_assertions)
            && let Ok(package) = Package::read(&program.with_file_name(WORKER), Some(architecture))
        {
            return Ok(Self::Ready(package));
        }
        match Path::new(env!("CARGO_MANIFEST_DIR"))
            .ancestors()
            .nth(2)
            .filter(|root| root.join("Cargo.lock").exists())
        {
            Some(workspace) => Ok(Self::Build {
                workspace: workspace.to_owned(),
                architecture,
            }),
            None => Err(Error::NoWorker(format!(
                "there is no {}, and no source to build it from",
                shipped.display()
            ))),
        }
    }

    /// Whether it is known to be the code that Lambda has this hash of.
    pub fn has_sha256(&self, sha256: &str) -> bool {
        matches!(self, Self::Ready(package) if package.sha256() == sha256)
    }

    pub fn architecture(&self) -> Architecture {
        match self {
            Self::Ready(Package { architecture, .. }) | Self::Build { architecture, .. } => {
                *architecture
            }
        }
    }

    pub async fn package(&self) -> Result<Package, Error> {
        match self {
            Self::Ready(package) => Ok(package.clone()),
            Self::Build {
                workspace,
                architecture,
            } => build(workspace, *architecture).await,
        }
    }

    /// The architecture that this machine can build workers for without a cross linker.
    fn native() -> Option<Architecture> {
        match (std::env::consts::OS, std::env::consts::ARCH) {
            ("linux", "x86_64") => Some(Architecture::X86_64),
            ("linux", "aarch64") => Some(Architecture::Arm64),
            _ => None,
        }
    }
}

impl fmt::Display for WorkerOrigin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ready(Package {
                path,
                architecture,
                zip,
            }) => {
                write!(
                    f,
                    "the {architecture} worker {} ({:.1} MB zipped)",
                    path.display(),
                    zip.len() as f64 / 1e6
                )
            }
            Self::Build {
                workspace,
                architecture,
            } => {
                write!(
                    f,
                    "an {architecture} worker built from {}",
                    workspace.display()
                )
            }
        }
    }
}

/// Cargo's progress goes to standard error.
async fn build(workspace: &Path, architecture: Architecture) -> Result<Package, Error> {
    let target = match architecture {
        Architecture::X86_64 => "x86_64-unknown-linux-gnu",
        Architecture::Arm64 => "aarch64-unknown-linux-gnu",
    };
    let target_dir = workspace.join("target/worker");
    let mut cargo = Command::new("cargo");
    // Setting the flags also drops a `target-cpu=native` that Lambda's processors might not match.
    let needs = if WorkerOrigin::native() == Some(architecture) {
        cargo
            .args(["build", "--target", target])
            .env("RUSTFLAGS", "-C target-feature=+crt-static");
        "cargo and the static C library".to_owned()
    } else {
        cargo
            .args(["zigbuild", "--target", &format!("{target}.2.34")])
            .env("RUSTFLAGS", "");
        format!("`pip install cargo-zigbuild` and `rustup target add {target}`")
    };
    cargo
        .args([
            "--release",
            "--locked",
            "--package",
            "skysort",
            "--bin",
            WORKER,
            "--target-dir",
        ])
        .arg(&target_dir);
    if !cargo
        .current_dir(workspace)
        .status()
        .await
        .is_ok_and(|status| status.success())
    {
        return Err(Error::NoWorker(format!(
            "building the worker failed (it needs {needs})"
        )));
    }
    Package::read(
        &target_dir.join(target).join("release").join(WORKER),
        Some(architecture),
    )
}
