"""Stands in for a kubelet, and runs the pods of dist/kubernetes.yaml with the settings of dist/Containerfile: each as
process 1, not as root, on a read-only root, and with a new address at each start. They must found a cluster, answer
their probes, have a key each, take a ninth replica, and keep their rows through the manual's restarts. (Needs root.)"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from http.client import HTTPConnection
from itertools import count
from pathlib import Path

import yaml
from cluster import BIN, cli
from lib import verdict

if not os.environ.get("IN_OWN_MOUNTS"):
    own = ["unshare", "--mount", "--net", "--pid", "--kill-child", "--mount-proc", sys.executable, *sys.argv]
    os.execvpe("unshare", own, dict(os.environ, IN_OWN_MOUNTS="1"))

DIST, ROOT = Path(__file__).parents[3] / "dist", Path(tempfile.mkdtemp())
LINES = re.findall(r"^([A-Z]+) (.*)", (DIST / "Containerfile").read_text(), re.M)
IMAGE = dict(LINES, ENV=" ".join(rest for word, rest in LINES if word == "ENV"))
*_, SET = yaml.safe_load_all((DIST / "kubernetes.yaml").read_text())
SPEC = SET["spec"]["template"]["spec"]
(NODE,), (WAITER,) = SPEC["containers"], SPEC["initContainers"]
(UNPACK,) = re.findall(r'-c secrets -- sh -c "(.*)"', (DIST.parent / "docs/containers.md").read_text())
addresses, hosts = count(2), {}


def sh(command):
    return subprocess.run(["sh", "-ec", command], check=True, stdout=subprocess.PIPE, text=True).stdout


def eventually(reached):
    deadline = time.monotonic() + 90
    while not reached():
        assert time.monotonic() < deadline
        time.sleep(0.3)


class Pod:
    def __init__(self, index):
        self.name = f"{SET['metadata']['name']}-{index}"
        fields = {"metadata.name": self.name, "metadata.namespace": "db", "spec.nodeName": f"machine-{index}"}
        fields["metadata.labels['apps.kubernetes.io/pod-index']"] = str(index)
        self.root, self.env = ROOT / self.name, dict(pair.split("=") for pair in IMAGE["ENV"].split())
        self.env["PATH"] = "/usr/local/bin:/usr/sbin:/usr/bin"
        for variable in NODE["env"]:
            value = variable.get("value") or fields[variable["valueFrom"]["fieldRef"]["fieldPath"]]
            self.env[variable["name"]] = re.sub(r"\$\((\w+)\)", lambda name: self.env[name[1]], value)
        (self.data,) = (f"{self.root}{mount['mountPath']}" for mount in NODE["volumeMounts"])
        sh(f"""mount --bind -o ro,X-mount.mkdir {ROOT}/image {self.root}
            mount --rbind /dev {self.root}/dev
            mount -t tmpfs -o gid={SPEC["securityContext"]["fsGroup"]},mode=2775 data {self.data}
            mkdir -m 700 {self.data}/lost+found""")
        self.start(secrets_of=index)

    def start(self, secrets_of=None):
        self.net = f"pod{(number := next(addresses))}"
        self.ip = hosts[f"{self.name}.{SET['spec']['serviceName']}.db.svc"] = f"10.1.0.{number}"
        sh(f"""ip netns add {self.net}
            ip link add {self.net} up master pods type veth peer eth0 netns {self.net}
            ip -n {self.net} address add {self.ip}/24 dev eth0
            ip -n {self.net} link set eth0 up
            ip -n {self.net} link set lo up""")
        waiter = subprocess.Popen(self.inside(*WAITER["command"]), env=self.env)
        if secrets_of:
            files = subprocess.check_output(["tar", "-C", ROOT / "secrets", "-c", f"node-{secrets_of}"])
            unpack = self.inside("sh", "-c", UNPACK.replace("$n", str(secrets_of)))
            subprocess.run(unpack, env=self.env, input=files, check=True)
        assert waiter.wait(30) == 0
        command = self.inside(*json.loads(IMAGE["ENTRYPOINT"]), *json.loads(IMAGE["CMD"]))
        self.process = subprocess.Popen(command, env=self.env)
        (ROOT / "image/etc/hosts").write_text("".join(f"{ip} {name}\n" for name, ip in hosts.items()))

    def inside(self, *command):
        enter = f"ip netns exec {self.net} unshare --pid --fork --mount-proc={self.root}/proc"
        return [
            *enter.split(),
            "chroot",
            f"--userspec={IMAGE['USER']}",
            self.root,
            "env",
            "-C",
            NODE["workingDir"],
            *command,
        ]

    def run(self, *args):
        command = self.inside("leasegrid", *args, "--dir", self.env["LEASEGRID_DIR"])
        return subprocess.run(command, env=self.env, capture_output=True)

    def stop(self):
        os.kill(int(sh(f"pgrep --parent {self.process.pid}")), signal.SIGTERM)
        assert self.process.wait(SPEC["terminationGracePeriodSeconds"]) == 0
        sh(f"ip link delete {self.net}")

    def is_ready(self):
        probe = NODE["readinessProbe"]["httpGet"]
        (port,) = (port["containerPort"] for port in NODE["ports"] if port["name"] == probe["port"])
        try:
            (connection := HTTPConnection(self.ip, port)).request("GET", probe["path"])
            return connection.getresponse().status == 200
        except OSError:
            return False

    def ask(self, sql):
        return sh(f"PGPASSWORD=$(cat {ROOT}/secrets/password) psql -XAt -h {self.ip} -p 5433 -U leasegrid -c '{sql}'")


tools = [f"/usr/bin/{name}" for name in ["chmod", "env", "mv", "sh", "sleep", "sync", "tar"]]
libraries = {*tools, *re.findall(r"(/\S+) \(", sh(f"ldd {BIN} {' '.join(tools)}"))}
sh(f"""mount -t tmpfs root {ROOT}
    mount -t tmpfs -o X-mount.mkdir names /run/netns
    ip link add pods up type bridge
    ip address add 10.1.0.1/24 dev pods
    mkdir {ROOT}/image
    cd {ROOT}/image
    mkdir -p dev etc proc usr/local/bin {" ".join("." + mount["mountPath"] for mount in NODE["volumeMounts"])}
    cp --parents {" ".join(libraries)} .""")
shutil.copy(BIN, ROOT / "image/usr/local/bin/leasegrid")
assert cli("init", "--ids", "1-8", "--dir", ROOT / "secrets")[0] == 0
assert NODE["image"] == ":".join(cli("--version")[1].split()[:2])

first = SET["spec"]["ordinals"]["start"]
pods = [Pod(first + i) for i in range(SET["spec"]["replicas"])]
eventually(lambda: all(pod.is_ready() for pod in pods))
pods[0].ask("CREATE TABLE t AS SELECT generate_series(1, 1000) AS k")
assert cli("issue", 9, "--dir", ROOT / "secrets")[0] == 0
pods.append(Pod(first + len(pods)))
eventually(pods[-1].is_ready)
for pod in pods:
    pod.stop()
    pod.start()
    eventually(lambda pod=pod: pod.run("status").returncode == 0)
    assert pod.run("check-secrets").returncode == 0
machines = {node["machine"] for node in json.loads(pods[0].run("status", "--json").stdout)["nodes"]}
keys = [key.read_text() for pod in pods for key in Path(pod.data).rglob("cluster.pem")]
got = len(machines), len(keys), len(set(keys)), pods[-1].ask("SELECT count(*) FROM t")
sys.exit(verdict("9 machines, 9 keys that differ, and 1000 rows", got, got == (9, 9, 9, "1000\n")))
