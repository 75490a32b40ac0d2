package dev.troth.node.api;

import static dev.troth.proto.Role.ROLE_ADMIN;
import static dev.troth.proto.Role.ROLE_AGENT;
import static dev.troth.proto.Role.ROLE_AUDITOR;
import static dev.troth.proto.Role.ROLE_OPERATOR;

import dev.troth.proto.Caller;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Role;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.json.JsonLayout;

/** What each role may do. Reads and the state machine further restrict an agent to its own resources. */
enum Permission {
    READ("read"),
    MANAGE_ROUNDS("open or cancel a round"),
    USE_RESOURCES("change a resource or pledge it"),
    /** The state machine lets an operator only decline, or withdraw as a part of an outage. */
    RESPOND("respond to an effect"),
    EXPORT("export a round"),
    READ_METER("read the leases of any meter"),
    READ_LOG("read blocks"),
    ADMINISTER("administer the organization");

    private final String action;

    Permission(String action) {
        this.action = action;
    }

    void require(Caller caller) {
        if (!isGrantedTo(caller.getRole())) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_PERMISSION_DENIED,
                    "token " + caller.getTokenName() + " has the role "
                            + JsonLayout.getEnumName(caller.getRole().getValueDescriptor()) + ", which may not "
                            + action);
        }
    }

    private boolean isGrantedTo(Role role) {
        return role == ROLE_ADMIN
                || switch (this) {
                    case READ -> role == ROLE_OPERATOR || role == ROLE_AGENT || role == ROLE_AUDITOR;
                    case MANAGE_ROUNDS -> role == ROLE_OPERATOR;
                    case USE_RESOURCES -> role == ROLE_AGENT;
                    case RESPOND -> role == ROLE_AGENT || role == ROLE_OPERATOR;
                    case EXPORT, READ_METER -> role == ROLE_OPERATOR || role == ROLE_AUDITOR;
                    case READ_LOG -> role == ROLE_AUDITOR;
                    case ADMINISTER -> false;
                };
    }
}
