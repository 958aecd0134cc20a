//! The lab's network: one namespace for each machine, and one for the router between them.
//!
//! ```text
//! machine 3: eth0 10.213.3.2 ─tbf─▶ m3 ─(delay line d3)─▶ router ─(loss, partitions)─▶ m5 ─tbf─▶ machine 5
//! ```
//!
//! Machines are routed, not bridged: a bridged packet stays charged to its sender's socket, which then
//! throttles itself and hides the queue. Clients run in the router's namespace, so they share the
//! capped links but see no partition. Nothing connects the lab to the host's own network.

use std::fs::File;
use std::io::ErrorKind;
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::shape::Shape;
use crate::tool;

/// Machines count from 1. Number 0 is the router.
pub type Machine = u8;
pub const ROUTER: Machine = 0;

#[derive(Clone)]
pub struct Network {
    name: String,
    pub machines: Machine,
}

/// What one direction of a link has carried, headers included.
#[derive(Clone, Copy, Default, serde::Deserialize)]
pub struct Counters {
    pub bytes: u64,
    pub packets: u64,
    pub drops: u64,
}

pub fn address(machine: Machine) -> Ipv4Addr {
    Ipv4Addr::new(10, 213, machine, 2)
}

impl Network {
    /// The lab of this name. It has no machines if it is not up.
    pub fn find(name: &str) -> Network {
        let mut network = Network { name: name.into(), machines: 0 };
        network.machines =
            (1..=Machine::MAX).take_while(|machine| network.exists(*machine)).count() as Machine;
        network
    }

    pub fn open(name: &str) -> Result<Network> {
        let network = Network::find(name);
        ensure!(network.machines > 0, "no lab named {name} is up; start one with `leasegrid lab up`");
        Ok(network)
    }

    pub fn create(name: &str, machines: Machine, shape: &Shape) -> Result<Network> {
        let network = Network { name: name.into(), machines };
        // What an earlier lab of this name left behind would not fit this one.
        network.destroy()?;
        std::fs::create_dir_all(network.dir())?;
        let add: String = (ROUTER..=machines)
            .map(|machine| format!("netns add {}\n", network.namespace(machine)))
            .collect();
        tool::run(Command::new("ip").args(["-batch", "-"]), &add)?;
        // Delayed packets come back from a device that is not the way to their source.
        for (setting, value) in
            [("ip_forward", "1"), ("conf/all/rp_filter", "0"), ("conf/default/rp_filter", "0")]
        {
            network.within(ROUTER, || Ok(std::fs::write(format!("/proc/sys/net/ipv4/{setting}"), value)?))?;
        }
        network.batch(ROUTER, "ip", "link set lo up\n")?;
        for m in network.all() {
            let (namespace, gateway) = (network.namespace(m), format!("10.213.{m}.1"));
            let link = format!("link add m{m} up type veth peer name eth0 netns {namespace}");
            network.batch(ROUTER, "ip", &format!("{link}\naddr add {gateway}/24 dev m{m}\n"))?;
            let own = format!("addr add {}/24 dev eth0\nroute add default via {gateway}", address(m));
            network.batch(m, "ip", &format!("link set lo up\nlink set eth0 up\n{own}\n"))?;
            network.shape(m, shape)?;
        }
        Ok(network)
    }

    /// Ends every process in the lab but this one, and removes its namespaces and data.
    pub fn destroy(&self) -> Result<()> {
        for namespace in (ROUTER..=Machine::MAX)
            .filter(|machine| self.exists(*machine))
            .map(|machine| self.namespace(machine))
        {
            let pids = tool::run(Command::new("ip").args(["netns", "pids", &namespace]), "")?;
            for pid in pids.lines().filter_map(|pid| Pid::from_raw(pid.parse().ok()?)) {
                if pid != rustix::process::getpid() {
                    let _ = kill_process(pid, Signal::KILL);
                }
            }
            tool::run(Command::new("ip").args(["netns", "delete", &namespace]), "")?;
        }
        // A process that is still dying may add one last file.
        while let Err(error) = std::fs::remove_dir_all(self.dir()) {
            match error.kind() {
                ErrorKind::NotFound => break,
                ErrorKind::DirectoryNotEmpty => continue,
                _ => return Err(error.into()),
            }
        }
        Ok(())
    }

    pub fn all(&self) -> std::ops::RangeInclusive<Machine> {
        1..=self.machines
    }

    pub fn check(&self, machine: Machine) -> Result<()> {
        ensure!(
            self.all().contains(&machine),
            "the lab has machines 1 to {}, and no {machine}",
            self.machines
        );
        Ok(())
    }

    /// Replaces the conditions on one machine's link.
    pub fn shape(&self, m: Machine, shape: &Shape) -> Result<()> {
        for (side, device) in [(m, "eth0".into()), (ROUTER, format!("m{m}"))] {
            self.batch(side, "tc", &format!("qdisc replace dev {device} root {}\n", shape.qdisc()))?;
            self.batch(side, "ip", &format!("link set {device} gso_max_segs {}\n", shape.segments()))?;
        }
        // A delayed packet is forwarded twice, so this matches only its last hop.
        let last_hop = format!("ip saddr {} oifname != d{m}", address(m));
        let kept = ((100.0 - shape.loss) * 1e4).min(999_999.0) as u32;
        let drop = format!("{last_hop} numgen random mod 1000000 >= {kept} drop");
        self.filter(&format!("loss{m}"), (shape.loss > 0.0).then_some(&drop))?;

        // Deleting the device ends the process that served it.
        // Every packet is checked against every rule, so only a delayed machine has one.
        let rule = format!("iif m{m} table {}", table(m));
        let _ = self.batch(ROUTER, "ip", &format!("link delete d{m}\nrule delete {rule}\n"));
        if shape.delays() {
            let times = [shape.rtt / 2, shape.jitter].map(|time| format!("{}us", time.as_micros()));
            self.batch(
                ROUTER,
                "ip",
                &format!("tuntap add d{m} mode tun vnet_hdr\nlink set d{m} up txqueuelen 10000\n"),
            )?;
            tool::detach(
                self.lab_command(ROUTER, "delay-line")?
                    .arg(format!("d{m}"))
                    .args(times)
                    .stdin(Stdio::null())
                    .stdout(Stdio::null())
                    .stderr(Stdio::null()),
            )?;
            self.batch(
                ROUTER,
                "ip",
                &format!("route add default dev d{m} table {}\nrule add {rule}\n", table(m)),
            )?;
            if shape.is_faster_than(2_000_000_000) {
                self.spread(m)?;
            }
        }
        Ok(())
    }

    /// Lets what `m` sends to `near` machines pass its delay line by.
    pub fn spare_delay(&self, m: Machine, near: &[Machine]) -> Result<()> {
        let route = |to: &Machine| format!("route replace throw {} table {}\n", address(*to), table(m));
        self.batch(ROUTER, "ip", &String::from_iter(near.iter().map(route)))
    }

    /// Has every allowed core handle what comes out of a machine's delay line. Otherwise its one thread runs
    /// each receiver's TCP stack too, which stops at a few Gbit/s, but spares an interrupt for every packet.
    pub fn spread(&self, m: Machine) -> Result<()> {
        let allowed = rustix::thread::sched_getaffinity(None)?;
        let mask = (0..32).filter(|core| allowed.is_set(*core)).fold(0u32, |mask, core| mask | 1 << core);
        let setting = format!("/sys/class/net/d{m}/queues/rx-0/rps_cpus");
        tool::run(self.command(ROUTER, "tee").arg(setting), &format!("{mask:x}")).map(drop)
    }

    /// Drops what `from` sends to `to`, and the reverse unless `one_way`. It replaces the last partition.
    pub fn partition(&self, from: &[Machine], to: &[Machine], one_way: bool) -> Result<()> {
        let set =
            |side: &[Machine]| side.iter().map(|m| address(*m).to_string()).collect::<Vec<_>>().join(", ");
        let rule = |from, to| format!("ip saddr {{ {} }} ip daddr {{ {} }} drop\n", set(from), set(to));
        let rules = if one_way { rule(from, to) } else { rule(from, to) + &rule(to, from) };
        self.filter("partition", Some(&rules))
    }

    pub fn heal(&self) -> Result<()> {
        self.filter("partition", None)
    }

    pub fn others(&self, side: &[Machine]) -> Vec<Machine> {
        self.all().filter(|machine| !side.contains(machine)).collect()
    }

    /// What a machine's link has carried out of it, and into it.
    pub fn counters(&self, m: Machine) -> Result<[Counters; 2]> {
        let read = |side, device: &str| -> Result<Counters> {
            let show = ["-n", &self.namespace(side), "-s", "-j", "qdisc", "show", "dev", device];
            let qdiscs: Vec<Counters> = serde_json::from_str(&tool::run(Command::new("tc").args(show), "")?)?;
            qdiscs.first().copied().context("the link has no queue")
        };
        Ok([read(m, "eth0")?, read(ROUTER, &format!("m{m}"))?])
    }

    /// A command that will run on `machine`.
    pub fn command(&self, machine: Machine, program: impl AsRef<std::ffi::OsStr>) -> Command {
        let mut command = Command::new("ip");
        command.args(["netns", "exec", &self.namespace(machine)]).arg(program);
        command
    }

    /// One of this program's own `lab` commands, to run on `machine`.
    pub fn lab_command(&self, machine: Machine, name: &str) -> Result<Command> {
        let mut command = self.command(machine, std::env::current_exe()?);
        command.args(["lab", name]);
        Ok(command)
    }

    /// Where the lab keeps its nodes' data and logs.
    pub fn dir(&self) -> PathBuf {
        Path::new("/var/lib/leasegrid-lab").join(&self.name)
    }

    /// Runs `work` on a thread that is on `machine`, as are the threads and sockets that it makes.
    pub fn within<T: Send>(&self, machine: Machine, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let namespace = File::open(Path::new("/run/netns").join(self.namespace(machine)))?;
        let enter = || {
            move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
            work()
        };
        std::thread::scope(|scope| {
            scope.spawn(enter).join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    fn namespace(&self, machine: Machine) -> String {
        format!("leasegrid.{}.{machine}", self.name)
    }

    fn exists(&self, machine: Machine) -> bool {
        Path::new("/run/netns").join(self.namespace(machine)).exists()
    }

    fn batch(&self, machine: Machine, tool: &str, lines: &str) -> Result<()> {
        tool::run(Command::new(tool).args(["-n", &self.namespace(machine), "-batch", "-"]), lines).map(drop)
    }

    /// Replaces, in one step, one set of rules on the packets that the router forwards.
    fn filter(&self, table: &str, rules: Option<&String>) -> Result<()> {
        let chain = |rules| {
            format!(
                "table ip {table} {{\nchain forward {{\ntype filter hook forward priority 0\n{rules}\n}}\n}}\n"
            )
        };
        let script =
            format!("table ip {table}\ndelete table ip {table}\n{}", rules.map_or(String::new(), chain));
        tool::run(self.command(ROUTER, "nft").args(["-f", "-"]), &script).map(drop)
    }
}

/// A machine's routing table. The kernel's own are 253 to 255.
fn table(machine: Machine) -> u32 {
    1000 + u32::from(machine)
}
