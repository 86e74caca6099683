"""Does a container engine's part for containers.sh: writes NAME.env for each container.

Usage: containers.py compose|helm DOCKERFILE <RENDERED-YAML
"""

import re
import sys
from pathlib import Path

import yaml


def of_compose(documents):
    for name, service in documents[0]["services"].items():
        yield name, service.get("environment", {})


def of_pod(spec, fields):
    values = {}
    for it in spec["template"]["spec"]["containers"][0]["env"]:
        text = it["value"] if "value" in it else fields[it["valueFrom"]["fieldRef"]["fieldPath"]]
        values[it["name"]] = re.sub(r"\$\((\w+)\)", lambda match: values[match[1]], text)
    return values


def of_helm(documents):
    for it in documents:
        if it["kind"] == "ConfigMap":
            Path("keys/access.rules").write_text(it["data"]["access.rules"])
        elif it["kind"] == "Deployment":
            yield "braid", of_pod(it["spec"], {})
        elif it["kind"] == "StatefulSet":
            first = it["spec"]["ordinals"]["start"]
            for index in range(first, first + it["spec"]["replicas"]):
                name = f"{it['metadata']['name']}-{index}"
                fields = {
                    "metadata.name": name,
                    "metadata.labels['apps.kubernetes.io/pod-index']": str(index),
                    "spec.nodeName": f"machine-{index}",
                }
                yield name, of_pod(it["spec"], fields)


image = dict(re.findall(r"(?m)^ENV (BRAID_\w+)=(\S+)$", Path(sys.argv[2]).read_text()))
containers = {"compose": of_compose, "helm": of_helm}[sys.argv[1]]
for container, own in containers([it for it in yaml.safe_load_all(sys.stdin) if it]):
    Path(f"{container}.env").write_text("".join(f"{k}={v}\n" for k, v in (image | own).items()))
