"""The rig of ../suspects, and a SeaweedFS bucket on loopback."""

import json
import os
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))
from rigging.script import Process
from suspects import rig as r

__all__ = ["bucket", "r", "weed"]


def weed() -> Process:
    words = "weed server -dir=. -ip=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=256 -volume.max=64"
    words += " -volume.minFreeSpace=0 -s3 -s3.config=keys.json -s3.port.iceberg=0"
    return r.start("weed", *words.split(), "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock", cwd="weed")


def bucket() -> Process:
    os.mkdir("weed")
    keys = [{"accessKey": "test-key", "secretKey": "test-secret"}]
    user = {"name": "test", "actions": ["Admin", "Read", "Write", "List"], "credentials": keys}
    Path("weed/keys.json").write_text(json.dumps({"identities": [user]}))
    r.ENV.update(TMPDIR=os.getcwd())
    server = weed()
    r.ENV.update(AWS_ENDPOINT_URL="http://127.0.0.1:8333", AWS_REGION="us-east-1")
    r.ENV.update(AWS_ACCESS_KEY_ID="test-key", AWS_SECRET_ACCESS_KEY="test-secret")
    r.ENV.update(AWS_CONFIG_FILE="none", AWS_SHARED_CREDENTIALS_FILE="none")
    r.need(r.wait(lambda: ":8333 " in r.run("ss", "-ltn").stdout, 60), "no S3 server")
    r.run("weed", "shell", "-master=127.0.0.1:9333", text="s3.bucket.create -name history\n")
    return server
