//! Delays packets in user space, for kernels with or without netem.
//!
//! The router sends a machine's packets into a TUN device. Each is written back, whole and in order,
//! when its time has come. TCP runs end to end, and sees only a longer path.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::time::{Duration, Instant};

/// 10 Gbit/s for 200 ms. Past it packets are dropped, as a full queue would.
const MAX_HELD_BYTES: usize = 256 << 20;
/// Bounds how long reading can hold up the packets that are due.
const PACKETS_A_ROUND: usize = 64;
/// A busy line works once in this time, since waking for each packet takes the cores that nodes need.
const TICK: Duration = Duration::from_micros(100);

/// Returns when the device is deleted.
pub fn run(device: &str, delay: Duration, jitter: Duration) -> io::Result<()> {
    let mut tun = attach(device)?;
    // A wire does not wait for a busy processor.
    let _ = rustix::process::setpriority_process(None, -20);
    let (mut held, mut held_bytes) = (VecDeque::<(Instant, Vec<u8>)>::new(), 0);
    let mut buffer = vec![0; 1 << 17];
    loop {
        while let Some((_, packet)) = held.pop_front_if(|(due, _)| *due <= Instant::now()) {
            held_bytes -= packet.len();
            // A packet that the kernel refuses is lost, as on a wire.
            let _ = tun.write(&packet);
        }
        let arrived = Instant::now();
        for count in 0..PACKETS_A_ROUND {
            let size = match tun.read(&mut buffer) {
                Ok(size) => size,
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Ok(()),
                Err(_) => {
                    wait(&tun, held.front().map(|(due, _)| *due), count > 1);
                    break;
                }
            };
            if held_bytes + size <= MAX_HELD_BYTES {
                held_bytes += size;
                held.push_back((arrived + delay + jitter.mul_f64(fastrand::f64()), buffer[..size].to_vec()));
            }
        }
    }
}

fn attach(device: &str) -> io::Result<File> {
    let tun = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // SAFETY: all zeroes are a valid request, whose name stays terminated. Both calls get an open
    // descriptor and the argument that their manual asks for.
    let attached = unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        request.ifr_name[..libc::IFNAMSIZ - 1]
            .iter_mut()
            .zip(device.bytes())
            .for_each(|(to, from)| *to = from as _);
        // The header and the offloads let a run of segments cross as one packet.
        request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as _;
        libc::ioctl(tun.as_raw_fd(), libc::TUNSETIFF, &request) == 0
            && libc::ioctl(tun.as_raw_fd(), libc::TUNSETOFFLOAD, libc::TUN_F_CSUM | libc::TUN_F_TSO4) == 0
    };
    if attached { Ok(tun) } else { Err(io::Error::last_os_error()) }
}

/// Sleeps until a packet arrives or `until`, to the microsecond; or for one tick if the line is busy.
fn wait(tun: &File, until: Option<Instant>, is_busy: bool) {
    if is_busy {
        return std::thread::sleep(TICK);
    }
    let left = until.map_or(Duration::from_secs(1), |time| time.saturating_duration_since(Instant::now()));
    let timeout = libc::timespec { tv_sec: left.as_secs() as _, tv_nsec: left.subsec_nanos().into() };
    let mut readable = libc::pollfd { fd: tun.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    // SAFETY: both pointers are to live values, and there is one descriptor.
    unsafe { libc::ppoll(&mut readable, 1, &timeout, std::ptr::null()) };
}
