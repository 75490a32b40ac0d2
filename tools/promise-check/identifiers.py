"""An id is `organization:name`."""


def get_organization_id(identifier):
    return identifier.split(":")[0]


def get_pledge_path(round_id, pledge_id):
    return f"/v1/rounds/{round_id}/pledges/{pledge_id.split(':')[1]}"
