"""Runs a pod's containers as processes, in place of a kubelet and a container runtime.

Each gets the command line, environment, volumes, user and read-only root that the API server stored. The image is stood in for
by this machine's programs and an unpacked archive, with the entry point of ops/Dockerfile. Pods share this machine's network, and
each has a loopback address of its own.
"""

import base64
import json
import os
import re
import signal
from functools import reduce
from pathlib import Path

DOCKERFILE = Path(__file__).resolve().parents[2] / "ops/Dockerfile"
ENTRY_POINT = json.loads(
    re.search(r"^ENTRYPOINT (.*)", DOCKERFILE.read_text(), re.MULTILINE)[1]
)


class Pod:
    def __init__(self, api, manifest, address, folder, spawn):
        """The folder has the archive as `image`, the file `hosts`, and what volumes hold."""
        self.api, self.folder, self.spawn = api, folder, spawn
        self.manifest = {**manifest, "status": {"podIP": address}}
        self.spec = manifest["spec"]
        self.name = manifest["metadata"]["name"]
        self.volumes = {
            volume["name"]: self._prepare(volume) for volume in self.spec["volumes"]
        }
        for container in self.spec.get("initContainers", []):
            if self._start(container).wait() != 0:
                raise RuntimeError(f"{container['name']} of {self.name} failed")
        (self.container,) = self.spec["containers"]
        self.process = self._start(self.container)

    def port(self, name):
        return next(
            port["containerPort"]
            for port in self.container["ports"]
            if port["name"] == name
        )

    def stop(self):
        """Fails if the process outlasts its grace period."""
        sandbox = self.process.pid
        os.kill(
            int(Path(f"/proc/{sandbox}/task/{sandbox}/children").read_text()),
            signal.SIGTERM,
        )
        self.process.wait(self.spec["terminationGracePeriodSeconds"])

    def _secret(self, name):
        return {
            key: base64.b64decode(value).decode()
            for key, value in self.api.get("secret", name)["data"].items()
        }

    def _prepare(self, volume):
        claim = volume.get("persistentVolumeClaim")
        path = self.folder / (
            claim["claimName"]
            if claim
            else f"{self.manifest['metadata']['uid']}-{volume['name']}"
        )
        path.mkdir(exist_ok=True)
        files = (
            self._secret(volume["secret"]["secretName"]) if "secret" in volume else {}
        )
        for source in volume.get("projected", {}).get("sources", []):
            if "configMap" in source:
                files |= self.api.get("configmap", source["configMap"]["name"])["data"]
            else:
                token = self.api.run(
                    "kubectl", "create", "token", self.spec["serviceAccountName"]
                )
                files[source["serviceAccountToken"]["path"]] = token.strip()
        for name, text in files.items():
            (path / name).write_text(text)
            (path / name).chmod(
                (volume.get("secret") or volume["projected"])["defaultMode"]
            )
        return path

    def _value(self, container, variable):
        source = variable.get("valueFrom", {})
        if "resourceFieldRef" in source:
            kind, name = source["resourceFieldRef"]["resource"].split(".")
            return container["resources"][kind][name]
        if "fieldRef" in source:
            return reduce(
                dict.get, source["fieldRef"]["fieldPath"].split("."), self.manifest
            )
        if "secretKeyRef" in source:
            return self._secret(source["secretKeyRef"]["name"])[
                source["secretKeyRef"]["key"]
            ]
        return variable["value"]

    def _start(self, container):
        environment = {
            "KUBERNETES_SERVICE_HOST": "127.0.0.1",
            "KUBERNETES_SERVICE_PORT": str(self.api.port),
        }
        environment |= {
            variable["name"]: self._value(container, variable)
            for variable in container["env"]
        }
        command = [
            re.sub(
                r"\$\((\w+)\)", lambda found: environment.get(found[1], found[0]), word
            )
            for word in container.get("command", ENTRY_POINT)
            + container.get("args", [])
        ]
        environment |= {"PATH": "/usr/bin:/bin", "JAVA_HOME": os.environ["JAVA_HOME"]}
        user = self.spec["securityContext"]
        sandbox = [
            "bwrap",
            "--die-with-parent",
            "--unshare-user",
            "--uid",
            str(user["runAsUser"]),
            "--gid",
            str(user["runAsGroup"]),
        ]
        for path in (
            "/usr",
            "/bin",
            "/lib",
            "/lib64",
            "/etc",
            "/sys",
            environment["JAVA_HOME"],
        ):
            sandbox += ["--ro-bind-try", path, path]
        sandbox += [
            "--bind",
            "/proc",
            "/proc",
            "--dev",
            "/dev",
            "--chdir",
            "/",
            "--clearenv",
        ]
        sandbox += [
            "--ro-bind",
            self.folder / "hosts",
            "/etc/hosts",
            "--ro-bind",
            self.folder / "image",
            "/opt/sluice",
        ]
        for mount in container["volumeMounts"]:
            sandbox += [
                "--ro-bind" if mount.get("readOnly") else "--bind",
                self.volumes[mount["name"]],
                mount["mountPath"],
            ]
        if container["securityContext"]["readOnlyRootFilesystem"]:
            sandbox += ["--remount-ro", "/"]
        for name, value in environment.items():
            sandbox += ["--setenv", name, value]
        return self.spawn(f"{self.name}-{container['name']}", sandbox + command)
