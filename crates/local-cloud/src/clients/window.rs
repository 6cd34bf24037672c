//! The receive window that the other end of a TCP connection advertises.

use tokio::net::TcpStream;

/// Gives `None` where the system does not tell: before Linux 5.4, and on other systems.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "TCP_INFO has no safe form")]
pub fn advertised_bytes(stream: &TcpStream) -> Option<usize> {
    use std::os::fd::AsRawFd;

    /// Where `tcpi_snd_wnd` lies in the kernel's `struct tcp_info`, which only ever grows at its
    /// end.
    const SEND_WINDOW: std::ops::Range<usize> = 228..232;

    let mut info = [0_u8; SEND_WINDOW.end];
    let mut bytes = info.len() as libc::socklen_t;
    // SAFETY: the descriptor is open, and the kernel writes at most `bytes` bytes to `info`.
    let status = unsafe {
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            info.as_mut_ptr().cast(),
            &mut bytes,
        )
    };
    let window = u32::from_ne_bytes(info[SEND_WINDOW].try_into().ok()?);
    (status == 0 && window > 0).then_some(window as usize)
}

#[cfg(not(target_os = "linux"))]
pub fn advertised_bytes(_: &TcpStream) -> Option<usize> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn the_window_follows_the_clients_receive_buffer() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for buffer_bytes in [8 << 10, 24 << 10] {
            let client = TcpSocket::new_v4().unwrap();
            client.set_recv_buffer_size(buffer_bytes).unwrap();
            let _client = client
                .connect(listener.local_addr().unwrap())
                .await
                .unwrap();
            let window = advertised_bytes(&listener.accept().await.unwrap().0).unwrap() as u32;
            // The kernel doubles the size that is asked for, and keeps a part for its own use.
            assert!(
                (buffer_bytes / 2..=buffer_bytes * 2).contains(&window),
                "{window}"
            );
        }
    }
}
