"""The part of an OpenADR controller that reads its events and accepts them."""

import http.client
import json
import ssl
import subprocess
from pathlib import Path
from xml.etree import ElementTree

from cluster import require

PAYLOAD = """<oadrPayload xmlns="http://openadr.org/oadr-2.0b/2012/07"
    xmlns:ei="http://docs.oasis-open.org/ns/energyinterop/201110"
    xmlns:pyld="http://docs.oasis-open.org/ns/energyinterop/201110/payloads">
<oadrSignedObject><{name} ei:schemaVersion="2.0b">{content}</{name}></oadrSignedObject></oadrPayload>"""
REGISTRATION = """<pyld:requestID>r1</pyld:requestID><oadrProfileName>2.0b</oadrProfileName>
<oadrTransportName>simpleHttp</oadrTransportName><oadrReportOnly>false</oadrReportOnly>
<oadrXmlSignature>false</oadrXmlSignature><oadrHttpPullModel>true</oadrHttpPullModel>"""
EVENT_REQUEST = """<pyld:eiRequestEvent><pyld:requestID>r2</pyld:requestID><ei:venID>{ven_id}</ei:venID>
</pyld:eiRequestEvent>"""
OPT_IN = """<pyld:eiCreatedEvent>
<ei:eiResponse><ei:responseCode>200</ei:responseCode><pyld:requestID/></ei:eiResponse>
<ei:eventResponses><ei:eventResponse><ei:responseCode>200</ei:responseCode><pyld:requestID/>
<ei:qualifiedEventID><ei:eventID>{event_id}</ei:eventID><ei:modificationNumber>{number}</ei:modificationNumber>
</ei:qualifiedEventID><ei:optType>optIn</ei:optType></ei:eventResponse></ei:eventResponses>
<ei:venID>{ven_id}</ei:venID></pyld:eiCreatedEvent>"""


class Ven:
    """Creates both certificates and the adapter's `config_file` in `directory`."""

    def __init__(self, directory: Path, resource_id: str, port: int) -> None:
        self.port = port
        for name in ("vtn", "ven"):
            key_options = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", f"{name}.key"]
            subject_options = ["-subj", f"/CN={name}", "-addext", "subjectAltName=IP:127.0.0.1"]
            command = ["openssl", "req", "-x509", "-days", "1", "-out", f"{name}.pem", *key_options, *subject_options]
            subprocess.run(command, cwd=directory, capture_output=True, check=True)
        self.config_file = directory / "vtn.json"
        config = {
            "listen_address": f"127.0.0.1:{port}",
            "tls_certificate_file": "vtn.pem",
            "tls_key_file": "vtn.key",
            "vens": [{"resource": resource_id, "certificate_files": ["ven.pem"]}],
        }
        self.config_file.write_text(json.dumps(config))
        self.tls_context = ssl.create_default_context(cafile=directory / "vtn.pem")
        self.tls_context.load_cert_chain(directory / "ven.pem", directory / "ven.key")
        self.ven_id = ""

    def send_message(self, service: str, name: str, content: str) -> ElementTree.Element:
        connection = http.client.HTTPSConnection("127.0.0.1", self.port, timeout=30, context=self.tls_context)
        try:
            body = PAYLOAD.format(name=name, content=content)
            connection.request("POST", f"/OpenADR2/Simple/2.0b/{service}", body, {"Content-Type": "application/xml"})
            response = connection.getresponse()
            require(response.status == 200, f"the adapter answered {name} with HTTP {response.status}")
            document = ElementTree.fromstring(response.read())
        finally:
            connection.close()
        code = document.findtext(".//{*}responseCode")
        require(code == "200", f"the adapter answered {name} with responseCode={code}")
        return document

    def try_register(self) -> bool:
        """Returns False if the adapter does not listen yet."""
        try:
            response = self.send_message("EiRegisterParty", "oadrCreatePartyRegistration", REGISTRATION)
        except ConnectionRefusedError:
            return False
        self.ven_id = response.findtext(".//{*}venID", "")
        return True

    def accept_events(self) -> None:
        response = self.send_message("EiEvent", "oadrRequestEvent", EVENT_REQUEST.format(ven_id=self.ven_id))
        for event in response.iterfind(".//{*}eventDescriptor"):
            event_id, number = event.findtext("{*}eventID"), event.findtext("{*}modificationNumber")
            answer = OPT_IN.format(ven_id=self.ven_id, event_id=event_id, number=number)
            self.send_message("EiEvent", "oadrCreatedEvent", answer)
