//! Ports for the members of a fleet, whose list is written before they start.

use std::net::TcpListener;

/// Claims a port for as long as the listener on the port above it lives, so that it stays free
/// while its member is down. Ports this low are never handed out to outgoing connections.
pub fn claim_port() -> TcpListener {
    let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
    (21_000..32_000)
        .step_by(2)
        .find_map(|port| bind(port + 1).filter(|_| bind(port).is_some()))
        .unwrap()
}
