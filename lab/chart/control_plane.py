"""A real Kubernetes control plane on loopback: etcd, the API server, its controllers and the scheduler. It has no kubelet."""

import json
import secrets
import subprocess

from harness import until

# Not the one that watches machines, since ours send no heartbeat.
CONTROLLERS = "statefulset,persistentvolume-binder,root-ca-cert-publisher,disruption"


class ControlPlane:
    def __init__(self, folder, port, spawn):
        """Takes three ports. `spawn(name, command)` starts a process, and sees to its end."""
        self.port = port
        self.config = folder / "kubeconfig"
        self.ca = folder / "certs/apiserver.crt"
        key, token = folder / "accounts.key", secrets.token_hex()
        subprocess.run(["openssl", "genrsa", "-out", key, "2048"], check=True)
        (folder / "tokens").write_text(f"{token},admin,1,system:masters\n")
        server = {
            "server": f"https://127.0.0.1:{port}",
            "certificate-authority": str(self.ca),
        }
        self.config.write_text(
            json.dumps(
                {
                    "apiVersion": "v1",
                    "kind": "Config",
                    "current-context": "it",
                    "contexts": [
                        {
                            "name": "it",
                            "context": {
                                "cluster": "it",
                                "user": "it",
                                "namespace": "shop",
                            },
                        }
                    ],
                    "clusters": [{"name": "it", "cluster": server}],
                    "users": [{"name": "it", "user": {"token": token}}],
                }
            )
        )
        client, peer = (f"http://127.0.0.1:{port + i}" for i in (1, 2))
        spawn(
            "etcd",
            [
                "etcd",
                f"--data-dir={folder}/etcd",
                f"--listen-client-urls={client}",
                f"--advertise-client-urls={client}",
                f"--listen-peer-urls={peer}",
                f"--initial-advertise-peer-urls={peer}",
                f"--initial-cluster=default={peer}",
            ],
        )
        spawn(
            "apiserver",
            [
                "kube-apiserver",
                f"--etcd-servers={client}",
                "--bind-address=127.0.0.1",
                "--advertise-address=127.0.0.1",
                f"--secure-port={port}",
                f"--cert-dir={folder}/certs",
                f"--token-auth-file={folder}/tokens",
                "--authorization-mode=RBAC",
                "--endpoint-reconciler-type=none",
                "--service-cluster-ip-range=10.0.0.0/24",
                f"--service-account-key-file={key}",
                f"--service-account-signing-key-file={key}",
                f"--service-account-issuer=https://127.0.0.1:{port}",
                "--disable-admission-plugins=TaintNodesByCondition",
            ],
        )
        until(
            lambda: self.attempt("kubectl", "get", "--raw=/readyz").returncode == 0,
            180,
            "the API server",
        )
        common = [
            f"--kubeconfig={self.config}",
            "--leader-elect=false",
            "--secure-port=0",
        ]
        spawn(
            "controllers",
            [
                "kube-controller-manager",
                *common,
                f"--controllers={CONTROLLERS}",
                f"--root-ca-file={self.ca}",
            ],
        )
        spawn("scheduler", ["kube-scheduler", *common])

    def attempt(self, program, *arguments, text=None):
        command = [program, f"--kubeconfig={self.config}", *map(str, arguments)]
        return subprocess.run(
            command, input=text, capture_output=True, text=True, check=False
        )

    def run(self, *command, text=None):
        done = self.attempt(*command, text=text)
        if done.returncode:
            raise RuntimeError(f"{command}: {done.stderr}")
        return done.stdout

    def get(self, *what):
        return json.loads(self.run("kubectl", "get", *what, "--output=json"))

    def create(self, kind, name, labels=None, **fields):
        metadata = {"name": name, "labels": labels}
        text = json.dumps(
            {"apiVersion": "v1", "kind": kind, "metadata": metadata, **fields}
        )
        self.run("kubectl", "create", "--filename=-", text=text)
