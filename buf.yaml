version: v2
modules:
  - path: proto
lint:
  use:
    - STANDARD
  except:
    # A unary call and its streaming twin share their messages, so that a client can move from one to the other.
    - RPC_REQUEST_RESPONSE_UNIQUE
    - RPC_REQUEST_STANDARD_NAME
    - RPC_RESPONSE_STANDARD_NAME
breaking:
  use:
    - WIRE_JSON
