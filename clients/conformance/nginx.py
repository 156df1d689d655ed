"""nginx with TLS in front of a server, configured as docs/clients.md says."""

import re
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from federation import REPOSITORY, wait_until


def create_certificates(directory: Path) -> Path:
    """Creates a certificate for localhost, and returns that of its authority."""
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1"
    for options in [
        "-keyout ca.key -out ca.pem -subj /CN=authority -addext keyUsage=keyCertSign",
        "-keyout server.key -out server.pem -subj /CN=server -CA ca.pem -CAkey ca.key"
        " -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:localhost",
    ]:
        subprocess.run(
            f"{command} {options}".split(), cwd=directory, check=True, capture_output=True
        )
    return directory / "ca.pem"


@contextmanager
def run_nginx(directory: Path, port: int, upstream_url: str) -> Iterator[None]:
    """directory holds the files of create_certificates."""
    [location] = re.findall(
        "```nginx\n(.*?)```", (REPOSITORY / "docs/clients.md").read_text(), re.DOTALL
    )
    modules = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    (directory / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid nginx.pid; events {{}}
        http {{
            access_log off;
            {" ".join(f"{module}_temp_path {module};" for module in modules)}
            server {{
                listen 127.0.0.1:{port} ssl;
                ssl_certificate server.pem; ssl_certificate_key server.key;
                {location.replace("http://127.0.0.1:7400", upstream_url)}
            }}
        }}
    """)

    def is_listening() -> bool:
        assert process.poll() is None, "nginx has exited"
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    command = [
        f"{REPOSITORY}/.venv/bin/nginx",
        "-p",
        str(directory),
        "-c",
        "nginx.conf",
        "-e",
        "stderr",
    ]
    with subprocess.Popen(command) as process:
        try:
            wait_until(is_listening)
            yield
        finally:
            process.kill()
