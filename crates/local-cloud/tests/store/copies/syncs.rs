//! Slow disks. This program has an `fdatasync` of its own, which may wait before it calls the system's.

use std::{
    ffi::{c_int, c_void},
    fs,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Mutex,
    thread,
    time::Duration,
};

static SLOW_FOLDERS: Mutex<Vec<(PathBuf, RangeInclusive<u64>)>> = Mutex::new(Vec::new());

/// From now on, to sync a file under `folder` takes a random time within `milliseconds`.
pub fn delay(folder: &Path, milliseconds: RangeInclusive<u64>) {
    let folder = folder.canonicalize().unwrap();
    SLOW_FOLDERS.lock().unwrap().push((folder, milliseconds));
}

fn delay_of(descriptor: c_int) -> Option<Duration> {
    let file = fs::read_link(format!("/proc/self/fd/{descriptor}")).ok()?;
    let folders = SLOW_FOLDERS.lock().unwrap();
    let (_, range) = folders.iter().rfind(|(it, _)| file.starts_with(it))?;
    Some(Duration::from_millis(rand::random_range(range.clone())))
}

#[expect(unsafe_code, reason = "it stands in for a function of the C library")]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    thread::sleep(delay_of(descriptor).unwrap_or_default());
    // SAFETY: The C library has this function, with this signature.
    let next = unsafe {
        let address = libc::dlsym(libc::RTLD_NEXT, c"fdatasync".as_ptr());
        std::mem::transmute::<*mut c_void, extern "C" fn(c_int) -> c_int>(address)
    };
    next(descriptor)
}
